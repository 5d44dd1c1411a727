# N362: On a store without dates, a fast clock forgot posts' keys

**Found by** an independent model-run test of the core.

**How it showed.** Behind a proxy that strips `Date`, a node restarted with its clock two hours fast. A keyed post that was repeated within a minute was stored twice.

**Cause.** Without the store's time, `KeyExpirer` compared an earlier owner's dates with its own clock.

**Fix.** Such an owner forgets no key until it has had the shard for `key-retention`, which it measures without a wall clock.

**Test.** The second case of `PostsTest.aKeyIsKeptForItsTimeWhateverTheOwnersClocksSayAndThenForgottenUnasked` failed first.

**Cost.** On such a store, a shard that changes owner more often than that keeps its keys, and can reach `too_many_keys`.
