# N42: a burst of jobs that read their receipt of a wide, often altered table ended a node

**Found by** an independent model-run test of limits and access.

**How it showed.** A table of 2,000 columns had been altered 100 times, and 600 jobs counted its receipt at once.

**Cause.** Each request fetched its own copy of the 14 MB metadata file, and parsed all its schemas into trees. Catalog loads parsed it afresh too.

**Fix.** `MetadataFiles` has requests share reads and bytes. A read that is shared still begins after the request came, so an expired
receipt is still refused. Scans parse only the fields that they need, once. Reads of large pinned files, and the catalog's parsing,
take turns within a 16th of the heap, and a large answer of the catalog counts as a [reply](../server/n26-large-replies.md).

**Test.** `test_many_readers_of_a_receipt_of_a_wide_and_often_altered_table`, in `proof/acceptance/test_memory.py`.
The script that showed it now ends right.

**Cost.** A pinned read that arrives during another's waits for the next. Loads of such a table queue, and get `busy` after 30 s.
