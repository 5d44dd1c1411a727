# Arrow or Parquet files that were joined loaded in part

**Found by** an independent model-run test of the clients: `cat *.feather` into `append` stored one file's rows, with exit 0.

**Cause.** The reader follows the last footer, whose offsets land in the first file.

**Fix.** A footer says how many bytes its file takes. Any earlier file must end within the rest, so that many bytes from the start are searched for the seam: a footer's
length and the magic word twice. Refusing any unlisted bytes was rejected, since Parquet's indexes and Bloom filters are among them.

**Test.** The three cases of `test_files_with_footers_that_were_joined_append_nothing` failed before the fix.

**Cost.** As many bytes are read again as a file has in indexes.
