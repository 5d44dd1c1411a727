# A new Java writer stored a `RowBatch` by the names of before its opening (N128)

Found by an independent model-run test of the clients. After `price` was renamed and another `price` added, a job that copied batches from a like table filled the renamed column.

**Cause.** `EncodedBatch` took a batch that equalled any schema of the table's history, and sent that id. A node takes such rows for those of a writer that was open all along.
`PartWriter` also joined held batches in its newest schema, which hid a replaced column from the node's check.

**Fix.** A writer remembers the first schema with the names of its opening, and refuses earlier ones with `bad_rows`. Batches are joined only if they share their names, and in their own schema.
The Kafka sink does hand rows to a later writer. It now says so with `RowBatch.movedTo`, which makes the node's check and rounds nothing.

**Cost.** A small commit whose batches lie on both sides of a rename is staged as a part.

**Test.** `FormerNamesTest`, seen to fail first.
