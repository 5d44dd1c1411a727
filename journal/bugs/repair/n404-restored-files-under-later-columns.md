# N404: After `restore --yes`, the first receipts gave PyIceberg wrong rows

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A home had lost an added and a dropped column, which another tablet remembered. In the restored cluster, `score != 5` passed 100 rows of nulls, and the snapshot showed the dropped column.

**Cause.** The copy of the base table gained the later schemas, but kept the name that calls its files sound, and its snapshot's old schema. [N140](n140-old-columns-in-receipts.md) had mended only `accept-loss`.

**Fix.** Such a copy is named as outdated, so stock readers wait until its files have been judged and rewritten. Its snapshot has the newest schema.

**Test.** `test_a_restores_first_receipt_is_right_for_columns_that_only_another_tablet_remembered`.
