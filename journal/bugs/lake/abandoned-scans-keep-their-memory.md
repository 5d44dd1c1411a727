# Abandoned scans of a silent store hold up other scans

**Found by** a model-run reading of the code, as a lead. It is still open.

**How it showed.** A proxy left the reads of one table's columns unanswered. Twenty clients began to scan it, and left after 3 s. A scan of a sound table on the same node then took 59 s, and gave every row.
When the footers were silent too, the scans had taken little memory, and nothing waited.

**Cause.** `ReadAhead` waits for the store without watching the client, so the scan keeps its share until its oldest read has failed.

**Why it is not fixed.** Giving the share back at once is easy, but the reads would go on, with their buffers, outside any limit. Clients that tried again could then run the node out of memory.
The reads must be cancelled too, and no step between the scan and the store passes a cancellation on. That was not tried.

**Test.** `test_abandoned_scans_of_silent_files_hold_up_no_other` in `test_known_scans.py`, an expected failure.
