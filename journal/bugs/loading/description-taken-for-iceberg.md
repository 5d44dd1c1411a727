# A data set's description had Parquet files refused as an Iceberg table's

Found by an independent model-run test of this round's fixes, against the released build. With `project/metadata/sales.metadata.json` in place,
`append` refused `project/exports/q.parquet`.

**Cause.** N20's fix looks in every folder above a file, and took any `metadata/*.metadata.json` for a table's.

**Fix.** The name must start with a version number, or the folder must hold Avro files, as a table with rows does.

**Test.** `test_a_description_of_a_data_set_makes_no_iceberg_table` failed before the fix. The tester's script passes.

**Cost.** None was seen.

**Found again.** `20240101-sales.metadata.json` starts with a number too. The whole name must now be one that Iceberg gives, with its UUID. The same test has that case, and failed with it.
