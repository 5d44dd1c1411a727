# K149, K24: a scan with over 64 MiB of unmerged rows could not carry on

**Found by** a reading of the manual against the code.

**How it showed.** A node's death among those rows ended the scan with an error.

**Cause.** Unmerged rows have no lasting order, so a client holds them back until it has them all. Past 64 MiB it gave them out, and could then not start afresh.

**Fix.** Both clients hold the rest in a temporary file. If that cannot be written they give rows out as before, so a job without a disk still reads.
A reader that a node cuts off for pausing is thereby always in the base table, where it can resume.

**Tests.** `aScanCarriesOnAmongMoreUnmergedRowsThanItKeepsInMemory` failed before the fix. `test_unmerged_scans.py`, on real nodes, was expected to fail.

**Cost and limits.** The first row waits for all the unmerged ones, which take disk. A node that is short of memory still cuts off paused readers, and plain HTTP must then resume by itself.

## Paused readers

**It is open.** `test_known_scans.py` shows it with 24 plain readers of 15 MiB values on a heap of 768 MiB, and is expected to fail. Seven readers were not enough. The reader gets a broken response, never a short one that looks whole.

Two ways were weighed. Never cutting a reader off would let any read token stop all large scans on a node, by reading a byte every few minutes. Moving what a parked scan keeps to disk
must also cover its unmerged rows, whose packs are deleted under it, and encoding those takes the very memory that is lacking.

**The second was then built in part,** as a trial: a scan that parks moved its unsent bytes to a temporary file. In that test all 24 readers got every row. With the same rows not yet merged, 11 of 24 were still cut off,
since each keeps its packs. It was not kept. It cures only the merged case, and to be safe it would need a bound on the disk, past which readers are cut off again, and a way past [a disk that hangs](../server/hung-cache-disk.md).
