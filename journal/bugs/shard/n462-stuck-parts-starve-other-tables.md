# N462: parts that wait for a dead bucket can keep a sound table from writing

> Open.

**Found by** seed 709 at e2edc9d4, in an independent model-run review of the fault tests. It has not been tried on real nodes.

**How it showed.** `TheRestFinishes` failed. With one bucket down, a table that had nothing there got `busy` for five minutes. No row was lost.

**Likely cause.** Over a dozen parts of two other tables in its shard were being staged into the dead bucket, and were sent again after each timeout. The node's rows stayed at its limit of 2,000 bytes.
`Stager` charges a part to its shard's lease, and `Backlog` goes by the bucket of the shard's log. So the parts do not count as stranded, and nothing is kept in reserve for the others.

**A fix to try.** Charge a part to the bucket of its files, and admit none for a silent bucket while memory is short.

**Test.** None but that seed at that commit. A scenario with 30 stuck commits of one table, and one small append to another, did not show it.
