# N15: a file that changed during `append` lost and doubled rows

**Found by.** An independent model-run test of the command line.

**How it showed.** With the middle file of three half rewritten after the check, the load exited 0 with 1,000,000 of
1,200,000 rows. The same command, once the copy was whole, left 200,000 rows lost and 200,000 doubled.

**Cause.** The fingerprint, the check and the sending each opened the file by name, and nothing compared them. The
offset then counted rows of other bytes than the cursor named.

**Fix.** `PinnedFile` keeps a CRC32C for each 256 KiB block as it takes the SHA-256. Every later read, in any format,
gets a block only after it has matched, so no row of other bytes is ever built. Sizes are compared at each block, and
for all files once more before the stream opens. Comparing sizes and times alone was rejected: a copy can keep both, and
copying the same contents over a file is harmless. The load also compares its final offset with the rows checked.

**Test.** `test_a_file_that_changes_after_its_check_is_not_sent` in `proof/acceptance/test_load_ends.py` shrinks, grows
and rewrites a file, keeping its time. It fails on the released build. The script that showed it now finds nothing
wrong.

**Cost and limits.** One more checksum for each read, and 16 KiB of memory for each GiB of input. A change that is found
while sending leaves the earlier rows stored; the load says how many, and resumes only when the file is put back.
