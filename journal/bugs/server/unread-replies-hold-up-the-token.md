# Unread replies held up every other large reply of their token

**Found by** an independent model-run test of the fix for [N26](n26-large-replies.md). No release had it.

**How it showed.** On heaps of 1 GiB, in three ways.

- Six jobs paused while a description of 9 MB was on its way. `GET` of another table, of 70 columns, gave no answer in 8 s. Beside a burst of such
  describes it took 4 s. The last release answered at once.
- Beside eight paused catalog loads of a wide table, a load of another took 26 s.
- A node froze while it scanned. A count between two healthy nodes, of a table with 12 or 15 MB in the log, got `busy` after 45 s in two runs of four.
  The last release took 0.2 s. It depends on how much the sockets' buffers take, and with 4 MB it passed.

**Cause.** `ReplyMemory` had one share and one queue for each token. Jobs share a token, and so do all nodes.

**Fix.** Each table's descriptions have their own share and queue, and each peer's connection has a share, which stops at a quarter. Every token is sure of a 16th, as for requests.

**Tests.** Two cases of `ReplyMemoryTest` failed with one share for each token put back. The scripts then ended right, the last in four runs of four.

**Left.** A frozen peer keeps its share until it is cut off. If that is one reply of over a quarter of the budget, another as large can be refused.

**Cost.** One peer's burst of large replies gets `busy` sooner. Replies can overdraw their budget by half. A token that stalls on many tables can leave another only its 16th, where that had a quarter.
