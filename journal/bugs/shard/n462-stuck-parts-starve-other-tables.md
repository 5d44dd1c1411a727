# N462: parts that waited for a dead bucket kept sound tables from writing

**Found by** seed 709 of the simulator, in an independent model-run review of the fault tests. It has not been tried on real nodes.

**How it showed.** `TheRestFinishes` failed. With one bucket down, a table that had nothing there got `busy` for five minutes. No row was lost.

**Cause.** Over a dozen parts of other tables in its shard were being staged into the dead bucket, and filled the node's memory for rows.
They were charged to the bucket of the shard's log, which was sound. So they did not count as stranded, and nothing was kept in reserve for the others.

**Fix.** A part whose files go to another bucket is charged to that one, and gets `busy` while that bucket has no room.

**Test.** `StuckPartsTest` failed first. Our first scenario did not: its 30 commits were all of one table, which is held to its share. It takes many tables, in an added bucket.

**Cost.** Such a part is refused and sent again while memory is short, where it used to be let in.
