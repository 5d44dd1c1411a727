# N853: After an accepted loss, a writer was told that its good rows were bad

**Found by** seed 41005946, among the new seeds that were run on 0.4.

**How it showed.** A writer from before `accept-loss` got `bad_rows`, "the batch is not in the native encoding of this schema", where `no_such_stream` or `stream_fenced` was due. Nothing wrong was stored.

**Cause.** The loss undid a change of columns, and a later change took the same schema id. Rows are decoded before the log looks at the token, so they were read in the wrong schema.

**Fix.** If a stream's rows cannot be decoded and its token is not the present one, the node confirms that, and gives the token's error.
Looking at every token before decoding was weighed, but would have put a second rule for fenced writers on the path of every append.

**What stays.** Rows that are decoded off the loop, which are large ones in JSON, CSV or Arrow, and a commit's rows still get `bad_rows` there. That is true in what matters, since they were not stored, and the writer's next good call is fenced.

**Test.** `LateCopiesAfterALossTest.aWriterOfALostSchemaHearsThatItsStreamIsGoneAndNotThatItsRowsAreBad` failed with `BAD_ROWS`.

**Cost.** Bad native rows are decoded twice in a table whose columns have changed.
