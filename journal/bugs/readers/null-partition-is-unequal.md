# Spark and PyIceberg gave the rows of a null partition for `!=`

**Found by** an independent model-run test of the clients and the stock readers.

**How it showed.** On a table partitioned by `region` and `tier`, Spark's `region != 'eu' or tier = 7` also gave a row that was null in both.
PyIceberg's `count()` of `tier != 1` counted it, under any transform.

**Cause.** Both take `null != 1` for true of a partition value, and then do not test the rows. They do so on Iceberg's own tables too.

**Fix.** A file whose partition has a null is listed under the second spec, which has no fields, as [other disputed values are](../../decisions/readers/stock-readers.md).
That is decided when it is listed, so it also covers rows that an earlier release packed or merged. A manifest list says which manifests hold a null,
and maintenance lists those again without waiting for a commit. No data file is rewritten for it.

**A second bug.** The test then failed for another reason. A table's first commit could not declare the second spec if the owner had not cached the empty
version, as after a restart, because it bound the spec to a schema that it did not have yet. Such a commit failed at every try. It needs no schema now.

**Tests.** `NullPartitionsTest` and `test_a_null_partition_is_not_unequal`. The tester's script now says right.

**Left.** PyIceberg's `not in` gives null rows on any table. It is the filter that it runs on the rows, so it joins [K10](k10-stock-readers-wrong-rows.md).

**Cost.** Rows with a null in one partition column are pruned only by bounds, also on the other columns, and compaction joins them across partitions. A commit that has
such rows writes one more manifest, and Spark tests every row of such a table against a partition filter. Each inherited partitioned table gets one round.

## `<` and `<=`

The same tester's fuzzer had seen extra rows for ORs of `<`, `<=` and `>`. Iceberg puts a null partition value below every other, and drops the filter. That shows only where
bounds cannot rule the file out, as with long strings or decimals, so a first try with small integers found nothing. Of 60 random ORs, Spark got 22 wrong on the last release,
17 on a copy that Iceberg's own writer made, and none with this fix. `test_nor_is_it_below_every_value` holds one.
