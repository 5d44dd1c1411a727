# N41: scans of one small, sparse batch ran a node out of memory

**Found by** two independent model-run tests, of limits and of tables.

**How it showed.** 7,000 rows that each set one of 1,000 columns were still in the log. A few dozen scans ended the node.

**Cause.** A scan was charged four times the rows' logged size, in which a null is one bit: 4 MB. They decoded to 63 MB, and were
encoded whole as 190 MB of JSON.

**Fix.** The rows leave in [slices](n40-scan-after-added-columns.md). The scan is charged rows times slots before it decodes. If its reader
pauses while others want memory, it drops the decoded rows, and decodes them again later.

**A first attempt** kept those rows and charged a parked scan for them. Both scripts then had paused readers cut off, and a node of 1 GiB
stopped once in the acceptance test. Its log was lost. A scan that waited for memory still held its rows, which would explain it.

**Test.** `test_many_scans_of_a_sparse_batch_in_the_log`, in `proof/acceptance/test_memory.py`, and
`WideTablesTest.unmergedRowsThatAreLetGoCarryOnWhereTheyStopped`.
Both scripts that showed it now end right.

**Cost.** The charge is an upper bound, so fewer scans of unmerged rows run at once. For a table with lists it assumed the worst,
which [held up small scans](small-scans-wait-for-tables-with-lists.md).
