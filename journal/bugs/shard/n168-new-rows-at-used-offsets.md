# New rows at a stream's used offsets were acknowledged and dropped

**Found by** an independent model-run test of repeats (N168), after a dropped column and after `restore --table`. The middle of a stream (K101) and the drop (K183) were known.

**Cause.** A batch below the next offset counted as a repeat unless a hash proved otherwise. The reply said `unverified`, with status 200.

**Fix.** See [the rule for repeats](../../decisions/shard/one-rule-for-repeats.md). Over HTTP a batch is acknowledged only on proof. On a connection, one without proof is refused if it lies below the offset at which its writer opened the stream.

A shard also remembers the first row of each of its last 8,192 batches, which takes 160 KiB more. Other rows that begin at one of those offsets get `offset_overlap`, on a connection too.

**Tests.** `RepeatsTest`, and `LongLifeTest.otherRowsInPlaceOfARecentBatchAreRefused`. The expected failure that it replaces was wrong: its "other" rows were the stored ones, without their cursor.

**A later narrowing (K101).** A library repeats a batch unchanged. So if the shard remembers the batch that holds the offset, and this one has another start, length or fingerprint in the same schema, it is no library's repeat, and gets `commit_forgotten` on a connection too.
`LongLifeTest.otherRowsFromTheMiddleOfARecentBatchAreRefused` was the expected failure. The shard keeps each batch's offset and length for it, which takes 96 KiB more.
One library case pays: a joined batch that was stored, lost its reply, and is then refused as too large by a smaller node is sent again in parts, which now fail with that error.

**Left.** The libraries of 0.3 send no header that would tell them from a client of one's own. So on a connection, a batch in the place of a forgotten one is still acknowledged as `unverified`. Refusing it would fail those libraries' true repeats after a takeover. `LongLifeTest` has that as an expected failure. A restored table has no hashes, so it answers `commit_forgotten` and not `offset_overlap`. A node of 0.3.0 that forwards a request still passes `unverified` on with 200.

**Why the rest cannot be mended in bounded memory.** Take two streams that differ only in one batch, which the owner has forgotten. The same frame then arrives for that place. For one it is a true repeat, which a library of 0.3 must have acknowledged.
For the other it has new rows, and must not be. The owner's state and the bytes are the same in both, so one answer is wrong. Only a digest of every batch that may still be repeated would tell them apart.
That is up to 5,000 for each of a tablet's 100,000 streams, in every snapshot.

| option | why not |
| --- | --- |
| Have new libraries name themselves, and refuse the rest | The rest include 0.3's libraries, whose writers would then fail at a takeover |
| Have a client of one's own ask for a refusal | One that knows to ask can as well read `unverified`, which the reply already has |
| Refuse a place that this connection has been told is stored | A library sends a batch again if the reply has not reached it yet. A new connection would escape the check |
| Store the last 8,192 fingerprints in snapshots | It moves the edge and does not remove it, for some 300 KiB in each snapshot of a busy shard |
