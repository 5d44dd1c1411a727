# Slabs of logged rows are used again, and stay on the heap

*How do rows in memory stop setting off the collector?*

## The problem

In `dense` the heap lay at G1's threshold for marking, and a burst met three or four cycles, with pauses of 25 to 75 ms. In `small-batches` the collector took 0.9 to 1.3 of four cores.
The plan was to move the rows off the heap. The collector's own log showed two different causes, and neither needs that.

**Dead slabs.** Half of `dense` ran on three nodes with half the heap. A node's ordinary old regions stayed at 114 MB, while its very large arrays grew by 25 MB a second, to 1.5 GB.
Those were the 8 MB slabs of logged rows, the owner's and the standby's. G1 frees a dead large array in any pause, but only if no old object points to it, and a packed generation's dead arrays still did.
So only marking could free a slab. Above the threshold, each further large array then began a cycle, and most of those were undone.

Packs, mirrored pieces and large log objects are large arrays too, about 300 MB between two pauses. Nothing old points to them, so the next pause frees them. They have no pool, and can still add up to the threshold: one node did so once, in the runs below.

**A shrinking young generation.** `small-batches` keeps 225,000 to 300,000 appends in flight, and a pause copies them all. G1 took a long pause as a reason for a smaller young generation.
That shortens nothing, since the survivors are the same. It went from 1.6 GB to about 0.4, so pauses came four times as often, and the survivors no longer fitted: each pause promoted 30 to 80 MB that died a second later.
This is a way for cost to grow faster than load.

## The options for the rows

| | what ends a slab's life | a reader that is late | cost |
| --- | --- | --- | --- |
| as it was | marking | is safe | the cycles above |
| off the heap, in an automatic arena | marking, which would now be rarer | is safe | native memory with no bound. It moves the problem |
| off the heap, in a shared arena | an explicit close | fails | a handshake with every thread at each close, fresh pages to fault in, and a copy for every reader, since the decoders and Zstandard take arrays. Each path that drops a state or fails a pass must close, or it leaks |
| **on the heap, used again** | its last holder | is safe unless it ended its loan | none that we found |

The two arenas were reasoned about, and not built. They would take as much of a node's 8 GB, and a young pause does not look inside a slab in any case.

## What was built

A `Slab` counts its holders: the shard while it fills it, each generation with a batch in it, and each `RowLoan`. The last one gives its array to the node's `SlabPool`.

The obstacle had been that readers have no end of life. The way round it is that **giving back is optional.** Only the two readers that matter, a pack and a pass, end their loans, and only after success.

- A pass that fails, a state that is dropped and a split's snapshot never let go. Their slabs go to the collector as before. So a forgotten loan costs time, and no failure path has to know about slabs.
- The plain `unmerged()` takes a loan that never ends, so new code is safe by default.
- A scan of up to 4 MiB of logged rows gets copies. Otherwise two scans a second would give up every slab, since a tablet has a batch in most of them. A larger scan gives them up.
- A snapshot without rows used to read each batch's count. The count is now kept, so it needs no loan.
- The pool holds its arrays weakly. An idle one is garbage exactly as it was before, so it needs no limit and no place in the budgets.

Two checks always run. A count never leaves zero, and a loan ends before its pack or merge is logged. So rows that could have been overwritten fail the work, and are never committed. A view also refuses to be read after its loan.

Slabs are a thirty-second of `row-memory`, up to 8 MB. So the simulator's small nodes have slabs of 1 kB, and use them again all the time.

**The first test could not fail.** A mutation that makes loans hold nothing passed it. The pool gave out its newest array first, so the old ones that the pass was reading lay at the bottom, and were never overwritten. It now gives out the oldest.

## What each gained

A third of `dense` on two nodes with half the heap, for 80 s, once each on a crowded host. The second run had the flags below as well.

| | before | after |
| --- | --- | --- |
| marking cycles begun from second 25, by node | 5; 4 | 0; 1 |
| pauses from second 25 | 13; 13 | 7; 7 |
| heap after a pause, MB | climbs to 1,660, and falls to 900 | 930 to 1,130 |
| the collector's threads, thousandths of a core | 53 | 13 |
| most memory of a node, MB | 3,170 | 3,100 |

The pauses themselves were longer in the second run, 50 to 130 ms against 17 to 104. The host was then withholding a fifth of the machine's time, and a later run had 13 to 83 ms.

That run had 100,000 rows a second on two nodes for 170 s. Each node's large arrays levelled off at 710 to 750 MB within a minute, and stayed there. Each began one cycle, for its code cache.

`small-batches --rate 1.5` on two cores, with the same build, at about 100,000 rows a second in both:

| | a pause goal of 200 ms | of 500 ms, with a third of the young generation for survivors |
| --- | --- | --- |
| seconds between pauses | 1.2 | 4.2 |
| a pause, ms | 76 to 251 | 113 to 197 |
| promoted by each, MB | 30 to 80 | 0 |
| the collector, cores | 0.12 | 0.05 |

A longer goal would also let one pause take more old regions, so those are capped at 4% of the heap. A floor for the young generation would do the same as the goal, but it would eat the collector's reserve when the heap is nearly full.
