# N544: A stored Arrow request got `bad_rows` when it was repeated

**Found by** an independent model-run test of the core. N228's fix caused it.

**How it showed.** Pandas leaves only a note of a named range index. A post or commit with one was stored, since the table had no such column. Once the table had it, or gained columns, the repeat was refused, with advice that would have doubled its rows.

**Cause.** The check for such notes goes by the table as it is now, and ran before anything looked at the request's place.

**Fix.** If the check refuses a request whose offset, commit number or key is taken, the request goes on to its tablet, where it can store nothing and is judged as any repeat is.

**Test.** `test_a_stored_request_is_confirmed_once_its_index_would_be_a_column` failed first in five of its six cases.

**Cost.** A refused Arrow body takes one more call.
