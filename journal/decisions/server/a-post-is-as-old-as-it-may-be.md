# A post is dated as early as it may have arrived

**Problem.** A keyed post is stored once only if its owner can tell that the key of an earlier copy may have been forgotten. The receiving node dated each post when it read it. An independent
model-run test froze a node with a post in its socket, repeated the post elsewhere, and woke the node after the key had gone. The row was stored twice, with every clock right.
A second hole needed a store that sends no `Date`: a fast node's posts then looked fresh, and a slow node's were refused.

| option | why not |
| --- | --- |
| The kernel's receive time | Netty does not give it for TCP, and TLS hides which bytes it belongs to |
| The post names a log position that its node knew seconds before | It needs every shard's position at every node, also across splits, and a stored horizon. An idle log does not move when a key's time ends, so that needs a record too. Dates would still be needed for nodes of 0.4 |
| Date every post ten seconds early | With a short `key-retention` the whole grace is less than that, and every post is refused |
| **Date a post early only by the time that its node has lately stood still** | chosen |

`PostDates` keeps its last ten looks at the clocks, a second apart. Any time between them beyond those ten seconds is time in which the node did not run. It uses both the monotonic clock
and the store's, since the first stands still in a suspended machine. After a freeze longer than the grace of five minutes, keyed posts get 410 for ten seconds, which senders already repeat.
Posts without a key are not affected, since only the node itself repeats those.

**Without the store's time,** the receiving node asks the owner for its clock, and dates the post by that, less the post's age. The date names that owner's clock. The next owner refuses it, and a
sender that still runs asks again. That costs one more round trip for each post, on such stores only, and begins at level 5. No two nodes' clocks are compared any more.

**What remains.** A proxy that holds a request for longer than its key is kept looks like a sender that repeats too late. That is an assumption in the guarantees.
[An independent test](../testing/trying-late-copies-and-rights.md) later found that the date was taken too late in a request's life, and that the ten seconds are a guess.
