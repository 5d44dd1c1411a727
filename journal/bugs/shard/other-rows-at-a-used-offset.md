# Different rows at an offset that was just used were acknowledged and dropped

**Found by** an independent model-run test, which posted ten different rows to one fixed append URL, as a webhook would. All ten were acknowledged, and one was stored.

**Cause.** A batch was known only by its token and offset, and anything below the next offset counted as a repeat.

**Fix.** Each `append` record carries three hashes of its values: of the batch, its first row and its last. A stream keeps those of its last batch. A later batch is refused with
`offset_overlap` if a hash that covers exactly the same offsets differs. The hashes are made where the rows are validated, off the loop, and a replay only copies them.

| option | why not |
| --- | --- |
| A checksum of the encoded bytes | The same values have several encodings: a null bitmap that is all zeros, padding bits, long varints, NaNs, the order of a map. A repeat after `add-column` is decoded to other bytes too |
| That, compared only under one schema | After one schema change a fixed URL would drop every row again, since the stream's last batch never changes |
| One hash, of the whole batch | A hook that posts three rows and then two would not be caught. The shorter batch looks like a repeat that was cut |
| A hash for each row | It proves every case, but a stream's state would grow with its batches |
| Sums weighted by the row's index | Rows a, b, b, a and b, a, a, b collide. The index is mixed into each value instead |
| A new error code | Released clients do not know it |

Floating-point values have a half of each hash to themselves. The text `0.1` is one number in a `float` column and another once it is a `double`, and narrowing both does not
make them agree, because rounding twice can differ from rounding once. That half is compared only under one schema.

The hashes outlive a new open. A hook that opens the stream each time and posts at offset 0 is the same mistake.

**Cost.** On rows of 200 bytes in ten columns, hashing took 53 to 78 ns a row in batches of 1,000, and 70 to 100 ns in batches of 13, on a busy machine. Validating the same
rows takes 9 to 31 ns. At 400,000 rows a second that is 0.02 to 0.04 of a core, by arithmetic. A record grows by 28 bytes. A stream's stated size stays 200 bytes, since
the ration decides by it which logged opens count, and old logs must replay alike.

**Left.** Offsets inside the last batch, and older ones, prove nothing, and are taken for repeats.

**Tests.** `RepeatsTest` and `ConnectionTest` for the three ways in, `BatchDigestTest` for what may and may not differ, and `LongLifeTest` across a trim, a split and a takeover.

**Later.** The reply to such a repeat now says `unverified`. It cannot be refused, since a writer with several batches in flight is told to send again from the oldest, and released clients do.
Digests of more batches would only move the edge, and cost memory in every stream. On a connection that reply is a JSON frame, which released clients read for any call.

**Later still: the first row.** One used offset is far likelier than the others. A job that ignores `next_offset` and starts over begins at 0, and if its new rows were fewer than the old ones before
the last batch, all were dropped. A stream now keeps its first row's hash for good, so that job is refused at its first batch, however it cuts them. It costs 24 bytes of heap and about 22 in a snapshot for each stream, by arithmetic,
and an append one comparison. The field is optional, so the fixtures stand and only the specimens were written again.

The rest cannot be proven in bounded space. To refuse other rows at any offset, and never a true repeat, a node needs something of every row, and merged rows no longer say which stream and offset they came from.

| option, none of them built | why not |
| --- | --- |
| One running hash of the whole stream | It proves nothing about a part |
| Refuse what lies below the offset at which the token was opened | A job may replay the same input from its start, and is promised that this is a repeat |
| Refuse a new `sequence` at an old offset | The table route has none, and a repeat may be cut into other batches |
| Hashes at every power of two, or of the last hundred batches | A writer that resumes from an outdated offset of its own hits a kept one only by luck, and a tablet has up to 100,000 streams |
