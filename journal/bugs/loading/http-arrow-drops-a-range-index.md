# An Arrow append by HTTP stored null for a pandas index

**Found by** an independent model-run test of the clients.

**How it showed.** A frame with the ids 101, 102 and 103 as its index was posted as an Arrow stream. It was acknowledged, and every id was null. With 101, 102 and 104 they were stored.

**Cause.** Arrow keeps an evenly spaced index only as a note. [The fix for Python](../clients/range-index-in-an-arrow-table.md) was made in that client, and we did not look at the node's own way in.

**Fix.** A node refuses an append or a conversion whose note stands for a column of the table. That also guards older Python clients whose rows need converting.

**A wrong first version** parsed the note into a tree, as the command line did. A request may hold a note of 16 MiB, and its tree could fill a node's heap. It is now read token by token.

**Test.** `ArrowTest.anAppendIsRefusedIfPandasOnlyNotedOneOfTheTablesColumns` failed before.

**Cost.** The note is parsed for each batch that has one and lacks a column. Such a batch is also refused if its note is not JSON.
