# A gzip file that was cut to no bytes loaded as no rows

**Found by** an independent model-run test of the clients. A folder had a `.jsonl.gz` of 0 bytes, as a failed download leaves,
and `append` exited 0 with no note. It is the last case of [N16](n16-gzip-cut-between-members.md).

**Cause.** Gzip is recognised by its first two bytes, so the file passed for empty JSON Lines.

**Fix.** The command line refuses a file of no bytes whose name ends in `.gz`, before it sends anything. A gzip of no rows, and
an empty `.jsonl`, still load. So does an empty pipe, which nothing says was gzipped.

**Test.** `test_a_gzip_file_that_is_cut_to_nothing_appends_nothing` in `test_load_ends.py` failed before the fix.

**Cost.** None.
