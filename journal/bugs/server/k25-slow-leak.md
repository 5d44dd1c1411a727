# K25: a node kept the schemas of tables that were long gone

Found by a soak of one hour, which the list of known bugs had asked for.

**Method.** Three nodes with 1 GB of heap and two buckets took the history check's load for twelve rounds of five minutes. Each round
made its own tables and dropped them. One node was killed, stopped and wiped, and the other two lived throughout, though they were
frozen and cut off: 219 faults and 614,000 calls in all. Every round passed every check. After each round both survivors gave a class
histogram, which collects the heap first. The machine was shared, with two to six runnable threads to a core.

| after round | 2 | 6 | 12 |
| --- | --- | --- | --- |
| live heap, MB | 78 and 93 | 116 and 122 | 135 and 141 |
| memory committed, heap included, first survivor, MB | 1,246 | 1,263 | 1,305 |
| threads | 419 and 412 | 435 and 416 | 435 and 431 |
| descriptors | 602 and 581 | 895 and 477 | 416 and 648 |

**How it showed.** The totals prove little, since caches were still filling. So I listed the classes whose count rose in nearly every
round, and read what held each. All but two were in caches with a limit of weight, or an expiry of two hours. `TabletRef` rose by
100 a round, with no table left alive.

**Cause.** `RowChecker` remembers each tablet's schemas, so that appends are checked off the loop. It forgot nothing until it held
500,000 tablets, whatever their size. A job that makes and drops tables of a thousand columns would fill any heap first.

**Fix.** Each time that the memory has doubled, it keeps only the tablets of shards that the node serves. I first thought of weak
references, and of a timer. The first would let the collector change a simulated run, and the second would have changed every seed.

**Tests.** Both cases of `RowCheckerTest` fail without the pruning. The soak was not run again.

**Cost.** A pass over the node's tablets, on the loop, at each doubling.

**What is left.** A shard's `Lineage` gains about 25 bytes at every claim, and keeps them because tickets do not expire. An hour at
this load does not rule out a slower leak, nor one in native memory.
