# Deletes queued behind other tables' maintenance

**How it showed.** On a busy node a delete of a few rows took minutes. In the simulator, one table's hung rewrite stopped the deletes of eight others.

**Cause.** A removal's round was a round of maintenance, and met other tables' in three queues: the shard's line, the node's memory for two rounds, and the maintenance threads,
of which four cores have one. Between its two rounds it also gave its own table's upkeep a turn.

**Fix.** A round that a delete or a commit waits for has its own line, memory and threads, and is due at once. A round that is still queued changes over when a caller comes.
The table's upkeep gets every fifth round, counted across removals, so that one delete after another cannot starve it. Retention stays with maintenance.

| considered | why not |
| --- | --- |
| Only an earlier place in the same queues | Two rewrites that hang, or take minutes at their low priority, still hold all the memory |
| The memory of large passes | Two deletes would keep out every large checkpoint |
| The passes' priority | A replacement does not pause for a burst, and would take its cores |

**Cost.** A further quarter of `row-memory`, from what the node has to spare. A delete still waits for a round of its own table that has begun, and takes turns with other deletes.

**Test.** `RemovalQueueTest`. The simulator's lake has one pool of threads, so no test holds the third queue.
