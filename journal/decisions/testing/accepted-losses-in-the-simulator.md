# The simulator loses log objects, and runs the real `accept-loss`

**Problem.** Every fault of this family had been found by hand, one pause at a time, because the final checks knew nothing of losses.

**How.** A fault deletes the end or a part of one log, leaves a mark somewhere in it, and runs `Repair` on the simulated store. Some nodes are then killed, some stay paused, and
the rest go on at once. Clients keep their tokens and tickets. One in twenty records that lead to a call between shards is followed by a loss in that log.

The checks take the stored snapshots for the new truth, but first hold them against the plan. A batch may be gone only if the plan names its table, and it was logged in the lost
shard from the first lost position on, or the table has holes. From then on it must never be read again, and a ticket that covered it must fail. Offsets stay exact unless the plan stopped the streams.

**What is left out.** The command runs in one step, followed by two seconds in which nothing runs. Without those, a write whose read-back passed just before the loss would be
acknowledged just after the command, which no real command is quick enough for. `RepairTest` kills and races it at each write instead. A loss that would leave a table unreadable is
put back. Splits and snapshots are never lost. A scan that spans a loss may hold rows that were given up, but [must hold all others](../../bugs/repair/scan-across-an-accepted-loss.md).

**What it found.** [Free positions below the bar](../../bugs/repair/accept-loss-left-positions-free.md), and tokens that survived in a table that was being dropped. It did *not* find
[the unfenced calls](../../bugs/repair/calls-between-shards-were-not-fenced.md) in 1,200 seeds that all had the fault, so those have scenarios.

**Wrong checks on the way.** A base table may go back when its home loses a version, though no row is lost. And a tablet acknowledges rows for a table whose drop it has yet to hear
of, which nothing had to account for until a loss could undo the drop. An open that spans a loss may be fenced, since the token that it replaces has changed.

With the fault forced on, seeds 5,001 to 6,200 then passed: 1,786 accepted losses, 1,045 batches given up, and two refusals for a deletion under way.
