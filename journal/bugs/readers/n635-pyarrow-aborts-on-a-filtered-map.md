# N635: PyIceberg aborts on a filtered scan with a map column

**Found by** an independent model-run test of the core, which saw it twice. **It is still open,** as a fault of pyarrow.

**How it shows.** A filtered scan of a map whose values are structs, or were widened, ends the process in `to_arrow_batch_reader()` with "Map array keys array should have no nulls".
The finder called `to_arrow()`, on random tables. We did not get that call to abort, but it casts too, when its files' types differ.

**Cause.** A filter gives the keys a bitmap of nulls, and a cast of them then fails a check that aborts. Three lines of pyarrow show it with no file at all. It is Arrow's issue 51029, fixed there after version 25.

**Why we changed nothing.** The filter and the cast both happen in the reader's memory. Tidewater's Python client casts maps too, so it was given filtered and reordered maps of fifteen kinds. None aborted.

**Wrong guesses.** Some 600 random nested types, put through PyIceberg's projection alone, never aborted. Nor did a map that was added to older files.

**Test.** `test_pyiceberg_reads_a_filtered_map_of_structs_in_batches` is expected to fail.
