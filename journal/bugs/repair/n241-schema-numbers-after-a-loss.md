# After `accept-loss`, a staging task stored its values in another column

**Found by** an independent model-run test of the operator's tools (N241).

**How it showed.** A log lost the addition of `email`, and `country` was added after the repair. A task that had read the table before the loss then staged 20,000 addresses as countries. A receipt from the lost history showed the same.

**Cause.** Schemas are known by their numbers, which are given out again. Tokens leap, but a part that anyone may commit has none.

**Fix.** Once such a part is stored, the Java client reads the table again, and gives no handle unless the schemas that it wrote for are still the table's. A later loss forgets the part anyway.
After a loss, a node compares a pinned version's schemas with the table's.

**Test.** `test_no_value_of_a_lost_column_shows_in_the_next_one_that_is_added` failed before.

**Rejected.** A hash of the schema in each batch, which nodes of 0.3 would refuse. Leaping the numbers, which are places in a list.

**Cost.** One more look-up for each such part, if the table's columns have ever changed.

**Left.** The Java client and the command line of 0.3 do not make this check.
Keeping field ids from being used again would not help them, since a batch has only the schema's number and its columns in order.
A node cannot tell such a batch from a sound one, so it would have to refuse every old client's parts for that table. Taking the lost schemas back from the table's Iceberg files would help only where those survive, and was not tried.

**Why no fix is possible for 0.3's clients.** Take a store that has lost the addition of `email` whole, with its Iceberg files. It is then the same as one that never had it.
A batch of addresses for the lost schema is also the same as a batch of those strings for `country`, which a client of 0.3 may send at any later time. So a node must take both or refuse both, and those clients must keep working.
Where the files survive, taking their schemas back has its own danger: they include versions that were never committed, and a column's drop that the operator has since been told is undone.
