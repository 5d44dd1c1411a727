# A post's repeat was judged in the wrong schema, and refused posts added columns

**How it showed.** After a `float` was widened, `{"a": 7.5}` passed for a repeat of `{"a": 0.5}`, and was acknowledged and dropped. After a rename or a drop,
a true repeat got `bad_rows`, or `key_reused` if two names had been swapped. Both were known issues, with tests that were expected to fail.

**Cause.** A key keeps a digest of values, which depends on the schema that the body was read in. A repeat was always read in the latest.

**Fix.** A tablet now takes only an equal digest for a repeat. When a keyed post is refused and its table has ever changed, the node asks the tablet for the key's schema
(`find_key`), reads the body in that, and sends it again. A tablet never stores a post in an earlier schema, so the second sending can only be confirmed or refused.
Nothing stored has changed, and a post that succeeds at once costs what it did. A refused one costs up to two more writes to the log and a second reading.

| option, none of them built | why not |
| --- | --- |
| A digest of the body as it was sent, in place of the values' | The same rows in another format, or with their JSON keys in another order, would be refused. The history check sends such repeats |
| Both digests | 8 more bytes for each key, in a frozen format. It still refuses a repeat in another format after a widening |
| Narrow doubles before hashing them | Rounding twice can differ from rounding once, and two doubles would pass for one |
| Try every earlier schema in turn | No new call, but up to a reading of 64 MiB for each schema |

**Columns.** A table that gains columns gained them before the key was looked at, so a reused key, an overlong one or a full tablet added columns and was then refused.
`find_key` also says what new rows would be refused for, and comes first. A post can still add its columns and then lose a race for its key, or time out.
Preventing that would need the home's record and the tablet's to be one. [The usual race is now prevented](racing-posts-add-columns.md).

**A wrong turn.** At first a node with an outdated definition refused a true repeat: the body seemed to bring a column, and its key was used. `key_reused` now has the table looked up, like `bad_rows`.

**Arrow.** A posted stream must now have its end marker. [The earlier reasoning](../loading/arrow-stream-cut-between-messages.md) was that HTTP says where a body ends.
But in `producer | curl --data-binary @-`, a producer that dies leaves a faultless request, whose first batches were stored and used up the key. Arrow's writers send the marker when they are closed.
A stream's append still takes a body without it, since released programs may join serialized messages by hand, and its reply gives the offset.

**Tests.** `PostedRowsTest`, from `aRepeatGetsTheSameAnswerWhateverHasBecomeOfItsColumns` on.
