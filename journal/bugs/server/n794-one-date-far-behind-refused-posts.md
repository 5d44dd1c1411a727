# N794: One `Date` that was far behind got a node's posts refused

**Found by** an independent model-run test of the last fixes. [N712's](n712-a-fast-clock-doubled-a-late-post.md) caused it, and no release had it.

**How it showed.** One answer in three of the store had a `Date` ten minutes behind. A fifth of new posts got `commit_forgotten`, as if they had been held up. Nothing was lost.

**Cause.** The owner has been wary of leaps since [N171](n171-a-wrong-date-expired-keys.md), but the sender believed each `Date` at once, and its own clock was no longer a floor.

**Fix.** `PostDates` looks at the store's time each second, and goes by the latest that it has been told in the last two minutes. The node's wall clock stays out of it.

**A wrong turn.** The first version used the owner's `WaryClock`. That keeps whichever time it heard first for as long as the two alternate, so a node that began with the slow server would never have recovered.

**Test.** `test_a_new_post_is_taken_though_the_stores_last_date_was_far_behind` failed first. A first version passed without the fix, because only listings tell the time.

**Cost.** After one `Date` that is ahead, posts are dated ahead for two minutes, and not only until the next. That widens what N712 has left.
