# N71: SIGTERM ended a piped load with rows stored and nothing said

**Found by.** An independent model-run test of the clients.

**How it showed.** Exit 143 and no output, with 8,242 of 10,000 rows stored.

**Cause.** A pipe reported its count only from a `catch`, and not even there if the writer itself had failed.

**Fix.** A pipe has the same `LastWord` as a file. It closes the writer, waits for the batches that were sent, and gives
the exact count. If they are not acknowledged in time, or the writer has failed, it gives a lower and an upper bound,
and keeps and names the stream, whose offset is the exact number.

**Test.** `test_a_piped_load_that_is_stopped_says_what_it_stored` and `test_so_does_one_whose_stream_is_taken_away` in
`proof/acceptance/test_load_ends.py`. They fail on the released build. The script that showed it now finds nothing
wrong.

**Cost and limits.** A signal waits up to 3 s for the batches, and as long again to delete the stream. A producer that
dies looks to the load like the end of its input.
