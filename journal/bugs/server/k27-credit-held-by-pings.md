# K121, K27: a client that pinged held its credit for good, and starved every table

**Found by** reasoning in [the second review](../../decisions/testing/second-review.md), and reproduced by an independent model-run test of limits and access.

**How it showed.** A client was granted 64 MiB, sent no rows, and pinged. After 75 s, one-row appends to any table still got `busy`.

**Cause.** Credit ended only when nothing at all was heard for 30 s. And one call on a nearly empty node may take the whole budget.

**Fix.** A deadline alone would not do, since the client can ask again, or trickle a frame. So there are three parts.

- Credit whose append has not begun after 30 s lapses, with no reply. An append that comes later is taken as one that did not ask.
- What one call holds beyond half of the budget takes no room from tables that hold up to a 16th.
- One token can name any number of tables. So every token is sure of a 16th of `request-memory` and of `waiting-requests`, even if that overdraws them.

**Tests.** Three cases of `GreedyClientsTest`, one for each part. The script that showed it now ends right.

**Cost.** Calls can hold half as much again as `request-memory`, besides one that is larger than half of it.

## K121: one token starved a table's other writers

**Cause.** All of a table's writers had one account in the budget, and one queue of asks. A token that asked again and again kept both full.

**Fix.** Each token has its own account with each table.

**Test.** `GreedyClientsTest.aTokenThatHoldsATablesCreditLeavesRoomForItsOtherWriters` failed first.

**Cost.** A stuck table that several tokens write to holds as much as that many stuck tables would.

**Left.** Appends that another node passes on come under that node's token, and the owner's room for rows is still shared out by tablet. A writer can still make a table gain columns,
and so be rewritten, where its rules allow that. Connections are bounded under [K124](k124-memory-that-nothing-bounds.md).
`ShortMemoryTest` has the shared room as an expected failure, and `DrawnChangesTest` the rewrites.
