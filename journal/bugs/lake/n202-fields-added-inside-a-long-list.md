# N202: fields added inside a very long list make its row unreadable

**Found by** an independent model-run test of the core. **It is still open.**

**How it shows.** One row has 300,000 structs in a list, and 50 fields are added inside it. Every scan of that column then gets `limit_exceeded`.

**Cause.** Each added field takes a slot in memory for each element, and [the fix of N40](n40-scan-after-added-columns.md) refuses a row that would so pass 128 MiB.

**Weighed, and not built.** Raising the bound only moves it. Shared arrays of nulls would spare the node, but the row must also be encoded, and clients refuse a batch of that size.
Refusing the change needs every file's longest list, which no manifest has. A real fix is a kind of column that is only nulls, in memory and on the wire.

The bound is the one that an append has, so the table would refuse that row today too. The scan fails and names the cause, and no row is lost.

**Test.** `KnownWideListsTest.aVeryLongListIsReadAfterManyFieldsAreAddedInsideIt` is expected to fail.
