# N16: a gzip file that was damaged between members loaded in part

**Found by.** An independent model-run test of the command line.

**How it showed.** A file of 100 members, cut 7 bytes into the 41st, gave "Appended 400 rows" and exit 0.

**Cause.** The JDK's `GZIPInputStream` takes any failure to read a later member's header for the end of the input.

**Fix.** `Gunzip` reads with Commons Compress, which accepts only a whole member or the end after a member. `append`,
`--like`, pipes and gzipped Parquet all go through it.

**Test.** `test_a_gzip_file_that_is_cut_between_its_members_appends_nothing` in `proof/acceptance/test_load_ends.py`. It
fails on the released build. `GzipMembersTest` cuts a file at every byte. The script that showed it now finds nothing
wrong.

**Cost and limits.** Zeros after the last member are refused, though `gzip` tolerates them: they look the same as a tail
that was never written. A cut exactly at a member's end leaves a valid file, which nobody can tell from a whole one.
`client.jar` gains three Commons libraries that nodes already had.

Commons Compress was [taken out again](good-inputs-refused.md).

## Many empty members

An independent model-run test of that change found that `append` ended in a `StackOverflowError` on 20,000 empty members in a row, which `gzip` reads. The JDK's
reader calls itself for each member that gives no bytes. `Gunzip` now returns from that inner call and loops, at no cost.
`GzipMembersTest.soAreThoseAfterAnyNumberOfEmptyOnes` failed before the fix.
