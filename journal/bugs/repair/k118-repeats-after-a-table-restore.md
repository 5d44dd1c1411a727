# A restored table refused true repeats of posts

**Found by** reading the code (K118).

**How it showed.** After `restore --table`, a repeat of a post from before a rename or a widening was refused. Deleting the restore's transaction could also make `verify` miss rows that had been removed on purpose.

**Cause.** The new table lacked the schemas that the digests were worked out in. And only that transaction says how many rows the old offsets count.

**Fix.** The table now has every schema, and each key keeps its own. The transaction cannot be deleted if its count matters. An [earlier entry](a-restored-tables-repeated-post.md) judged the first too much code. It is about 50 lines.

**Test.** `test_a_repeat_from_before_a_change_and_a_restore_is_known` failed before. It has its float again, which had been taken out to make it pass (K173). `test_one_table.py` has the transaction.
