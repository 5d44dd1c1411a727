# A JSON batch of too many rows was refused only after it had been built

Found by `test_swollen_batches.py`, which failed whenever the machine had about four runnable threads to a core.

**How it showed.** 96 appends of 15,000 empty rows each, to a table of 1,001 columns, should all get `limit_exceeded`. Some got
`unavailable` after 30 s instead, so a client would have sent them again.

**Cause.** The node found that such a batch was too large by building it: 15 million nulls and 300 MB of allocation for each 45 KB
request, one request at a time. Those at the back of the queue ran out of time.

**Wrong guess.** Twice the failure was put down to the load, and left. The load only showed that the refusal was slow.

**Fix.** Every row takes a slot in every column, so the rows are counted first, and a count that cannot fit is refused at once. The
count is made only if the text has enough opening braces to need it.

An Arrow batch that a dictionary swells is still built before it is refused, since its size is known only once it is encoded.

**Tests.** `JsonLinesTest.moreRowsThanFitInABatchAreRefusedBeforeAnyIsBuilt` allocated 297 MB without the fix, against its limit of
32 MiB. The test that first showed it is unchanged.

**Cost.** One pass over the bytes of each JSON append. A batch that is both too large and has a bad value is now refused for its size.
