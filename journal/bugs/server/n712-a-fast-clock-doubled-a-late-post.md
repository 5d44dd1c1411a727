# N712: A node with a fast clock stored a held-up post a second time

**Found by** an independent model-run test of the fixes of N662 and N664.

**How it showed.** A node whose clock was ten minutes fast took a keyed post and froze. The client repeated it at another node. The first woke after the key had gone, and both copies were stored.

**Cause.** A node's own clock could put a post's date up to an hour ahead (N365). That was thought only to keep the key longer, which holds if the same node dates every copy. It also made a stale copy look new.

**Fix.** A post is dated by the store's clock alone. The node's counts only if the store tells no time.

**Test.** `test_a_fast_clock_does_not_pass_off_a_held_up_post_as_new` failed first.

**Cost.** A node's clock no longer makes up for a server of the store that tells it a time minutes behind what it tells the shard's owner. Such a node's posts can get `commit_forgotten`. That is by reading.

**Left.** A copy can still be dated late if a bucket's clock jumps ahead between two copies, or by a fast node on a store that sends no `Date`. `LateRepeatsTest.aUsedKeyThatIsHeldUpAtAFastNodeStoresNothing` gives the owner such a date, and is expected to fail.
The owner cannot mend that alone: a copy that is dated ten minutes ahead and held for ten minutes is the same call as a new one.
Two dates, the latest for the key and the earliest for lateness, were weighed and not built. A node on a store without `Date` has only one, and with two a bucket that is behind would get every post refused again, as would [one wrong `Date`](n794-one-date-far-behind-refused-posts.md).
A cure needs a stamp from the key's owner before each post, which costs a round trip and which nodes of 0.3 do not give.
