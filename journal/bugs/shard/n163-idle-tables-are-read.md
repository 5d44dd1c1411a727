# N163: each change of owner read every idle table's metadata

**Found by** an independent model-run test of the log. It cost only requests.

**How it showed.** After one restart, each idle table of eight commits cost 12 GETs, where the manual promised two LISTs.

**Cause.** `Scrubber` looked for every base table's files after each takeover, so that a torn copy of a cluster would not seem healthy.

**Options.**

| option | why not, or why |
| --- | --- |
| Skip the look when a live node hands the shard over | Nodes that start on a copy hand shards to each other within seconds, so the first owner's doubt and findings would have to travel. A restart of every node would still read everything |
| Store when each table was last looked at | A copy inherits that time, and so skips the look that it needs |
| Give each table a daily turn, by the wall clock | It needs no state. But an idle cluster would pay for every table every day, where today it pays nothing, and a torn copy would seem healthy for hours |
| Look at everything if the node's disk is empty | Nodes whose disks do not outlive a restart would keep the whole cost |
| **A slow schedule, newest first, which speeds up on evidence** | Chosen |

**Fix.** A copy that is made while nodes run lacks the newest files, so a few tables show whether it is torn. A new owner orders its tables by their last write, and reads one an hour.
If its disk does not remember the store, and the shard's rows are older than the node, it reads the first ten after one `sweep-interval`. Once anything is missing, it reads all the rest at the old pace.
Packs are still looked for at once, since tables share them.

**What it gives up.** A file that is deleted from one idle table, under nodes that keep their disks, is now found by its reader, by `verify`, or after up to an hour for each newer table in the shard.
It used to be found at the next change of owner, and never without one. An owner that lasts less than an hour reads no table.
That went too far for an operator who asks about the table, and [was mended](status-missed-a-lost-file.md).

**Tests.** `ScrubberTest` has the former expected failure, the slow schedule and a torn copy. The two torn-copy tests of `test_restore.py` now open their copy with empty disks, as a copy is opened.
With the old disks they would wait 36 s for the slow schedule.
