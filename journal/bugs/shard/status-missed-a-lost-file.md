# The status of a table missed that its metadata file was lost

**Found by** CI: `test_the_status_of_a_damaged_table_names_its_own_file` waited three minutes for a status that stayed healthy. No release had it.

**Cause.** The fix of [N163](n163-idle-tables-are-read.md) has a new owner read one idle table an hour. `tidewater status TABLE` only repeated what that background work had found,
so it called a table healthy that nobody had looked at.

**Options.**

| option | why not, or why |
| --- | --- |
| Read every table at each takeover again | That is N163 |
| Read the table at every question | `status --watch`, or a dashboard that polls each table's manifest, would cost a dozen requests for each answer |
| A flag in `read_tablet` that asks for the check | The command line, the HTTP manifest and hand-written calls would each have to set it. A call without rows already means that somebody is inspecting the table |
| **A question moves the table ahead of its turn** | Chosen. An owner reads a sound table at most once, which is never more than 0.4 did |

**Fix.** `read_tablet` without rows has `Scrubber` read the table, if it is still in the queue, and waits up to 2 s for the result. A slower check shows in a later answer.
A damaged table stays in the queue, so the first question after its file is put back finds it sound. As in 0.4, a file that is lost after the present owner's check is found by a reader or by `verify`.

**A second fault.** I suspected that a node's sample of a possible copy was lost when it handed the shard on a second later. The handover alone does no harm, since the next owner decides for itself.
But the decision went by the last write of the shard's newest table, and was made 20 s after the takeover. One writer that resumed on the copy thus cancelled the sample.
The owner now decides at the takeover, by the table that has been idle longest. So a node that started with an empty disk samples ten tables at each takeover of a shard with a table idle since before that start.
The sample is still skipped if every table of the shard is written between the node's start and its takeover.

**Tests.** `ScrubberTest` has four more. One of them showed that the test for N163 could not fail: it counted GETs, and the check of a sound toy table makes only a LIST. It now has a table that lacks a file, which a check would fetch.
