# One wrong `Date` from the store made a post's key expire at once

**Found by** an independent model-run test of repeats (N171), with a proxy that set one answer two hours back. The post's repeat was stored again.

**Cause.** The newest `Date` replaces all that it contradicts. One that is behind gave a key an expiry in the past, and one that is ahead forgot every key.

**Fix.** After a leap, `WaryClock` keeps both times until the new one has lasted for `key-retention`. Keys expire by the later and are forgotten by the earlier. Taking the node's wall clock as the second opinion would have let a wrong one keep keys for ever.

**Test.** `PostsTest.aKeyIsKeptForItsTimeThoughTheStoreTellsAWrongOneForAWhile`.

**Left.** An owner that has heard only wrong dates since it took its shard has nothing to compare them with. A date that is ahead still puts off the deletion of the garbage that is filed meanwhile.
