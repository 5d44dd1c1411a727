# An Arrow stream that was cut between two messages loaded in part

**Found by** an independent model-run test of the command line, as a lead.

**How it showed.** A stream whose writer had not finished gave its first batches, and exit 0. A producer that is killed leaves just that, since it writes whole messages.

**Cause.** Arrow's format lets a writer leave the end marker out, and the reader allowed it.

**Fix.** A file or a pipe must have the marker. A request's body need not, since HTTP says where that ends. (A plain post [later came to need it](../server/repeats-of-a-post-across-a-change.md).)

**Test.** `test_an_arrow_stream_that_is_cut_between_its_messages_appends_nothing` failed before the fix.

**Cost.** A whole stream from a writer that was never closed is refused too. Nothing tells the two apart.
