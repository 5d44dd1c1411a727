# N844: One `Date` that was far behind got a node's posts refused

**Found by** an independent model-run test of posts, as a lead from reading the code.

**How it showed.** A node's last listing had a `Date` eight minutes behind. It dated a new post by that. The shard's owner knew better, took the post for one that had been held up, and answered `commit_forgotten`. Nothing was lost.

**Cause.** The owner has been wary of leaps since [N171](n171-a-wrong-date-expired-keys.md), but the sender believed each `Date` at once.

**Fix.** `PostDates` puts the sender's time through `WaryClock` too, and takes the later bound. A leap back is believed after 30 s.

**Rejected.** Ignoring leaps ahead as well would get a node's posts refused after its machine had slept. Seeding the clock from the node's own would bring back [N712](n712-a-fast-clock-doubled-a-late-post.md), so it starts only once the store has told the time.

**Test.** `test_a_new_post_is_taken_though_the_stores_last_date_was_far_behind` failed first. A first version passed without the fix, because only listings tell the time.

**Cost.** If the store's clock is really set back, posts are dated by the old time for 30 s longer.
