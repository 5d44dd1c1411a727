# Escaping the dots in Parquet's names changed exports, and made PyIceberg read nulls

Found by an independent model-run test of the fixes to tables, before any release had the fault. `scan --format parquet` wrote `user.name` as
`user_x2Ename`, and `append` then refused the file. PyIceberg gave null, with no error, for a dotted field in a list of lists, a list of maps or a map of lists.

**Cause.** [The escape](../readers/k30-stock-readers-fail-loudly.md) was put in the Parquet writer, which exports share, and applied at every depth.
PyIceberg goes by field id, except below a second list or map, where it has Arrow cast the values by name.

**Fix.** Only a table's own files are given escaped names, by `StoredNames`, and only outside lists and maps. No filter reaches inside those.

**Tests.** `test_a_scan_to_parquet_keeps_the_dots_in_names` and `test_names_with_dots_inside_lists_and_maps`, which hold the cases of the two
scripts that showed the faults. Both scripts failed before the fix, and pass.

**Cost.** None.
