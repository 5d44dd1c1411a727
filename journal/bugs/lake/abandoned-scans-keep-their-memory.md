# Abandoned scans of a silent store held up other scans

**Found by** a model-run reading of the code, as a lead.

**How it showed.** A proxy left the reads of one table's columns unanswered. Twenty clients began to scan it, and left after 3 s. A scan of a sound table on the same node then took 59 s, and gave every row.
When the footers were silent too, the scans had taken little memory, and nothing waited.

**Cause.** `ReadAhead` waited for the store without watching the client, so the scan kept its share until its oldest read had failed.

**Fix.** It waits as the rest of a scan does, until the client leaves. Giving the share back is not enough, since the reads would go on, with their buffers, outside any limit.
So a scan notes its reads (`Reads`), and cancels them if it ends while it waits. The store client now passes the cancellation of a read on.

A scan that merely reaches its limit leaves its reads to finish, because cancelling one closes its connection to the store.

**Tests.** `test_abandoned_scans_of_silent_files_hold_up_no_other` in `test_crowded_scans.py`, and `TroubledBucketTest`.
