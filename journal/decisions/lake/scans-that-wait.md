# Scans that wait, park and move

*How do scans share threads and memory?*

## The problem

A scan kept one of 16 threads from its plan to its last byte, and that number was also the only bound on memory. Four
faults followed.

- Sixteen readers that paused, as `scan | less` does, stopped every scan on the node for five minutes.
- Sixteen scans of three 32 MiB values ran a 2 GiB node out of memory.
- 2,000 jobs that read their tables after a burst of checkpoints took 6.2 s, mostly waiting for a thread whose scan waited
  for the store: 667 scans a node, at about 0.11 s each, over 16 threads is 4.6 s. See [reading after a burst](../speed/reading-after-a-burst.md).
- A planned restart cut off every scan on the node.

## One idea for all four: a position

A position counts the stored rows of a version that lie before it, pruned or not. Manifests, files and row groups all state
their row counts, so a scan can begin at any position without reading what comes before. It can therefore drop all that
it holds at any batch.

A scan now waits on a virtual thread, and takes a real one for a batch at a time. Memory is counted in bytes, in `ScanMemory`.

| a slow reader's scan could | why not |
| --- | --- |
| keep its memory, with more slots | 64 MiB each, so the limit only moves |
| run at full speed into a file on the node's disk | a table can be far larger than the disk |
| be cut off when memory is short | our clients would carry on, but `curl` would fail where it now succeeds |
| **park: drop its read-ahead and decoders, and begin again at its position** | chosen. It parks only while another scan waits, since it then fetches a row group twice |

Cutting off remains for parked scans whose unsent batches alone fill the budget.

A scan cannot ask for all its memory at the start: a file of 1 kB may hold a value of 32 MiB, and only its footer says so.
Asking as it goes can deadlock, so one scan at a time may overdraw. A row group is charged four times its decoded size.
That is ten times too much for ordinary rows, but nothing cheap tells them from a group whose large values all lie together.

Two things outside the budget had to be bounded as well. A plan carries the rows that are only in the log, so scans of one
table share plans. And a batch's size was guessed from its pages, so a dictionary that repeats a long value made batches of
any size; the guess now counts the longest entry.

| on a node with a 2 GiB heap | before | after |
| --- | --- | --- |
| 16 scans of three 32 MiB values | out of memory | all complete, in 8.5 s; other tables' scans take at most 0.1 s |
| a small scan beside 16 paused readers | waits for them | at most 0.07 s; the live heap is 162 MiB |

## Moving to another node

A base version has the same order everywhere, and stays readable for the retention. Rows outside it have no lasting order:
a pack sorts them by partition, and a merge moves them.

| option | why not |
| --- | --- |
| a stopping node waits for its scans | a reader may take hours, and a killed node cannot wait |
| run it again, skip the rows already read, and compare a hash of them | hashes every row of every scan, and fails whenever a merge came between |
| give the unmerged rows first | `--limit 5` would show the newest rows, and a slow reader of a small table could not move at all |
| **send them first, and have the client hold them and give them last** | chosen |

They cross the network at its speed and not at the reader's, so a break among them nearly always comes before any row
was given out, and the scan simply starts again. The client pays up to 64 MiB. With a filter, the new node reads the skipped
rows again to count them; without one it jumps.
