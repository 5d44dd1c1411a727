# N20: a Delta or Iceberg table's files were loaded, deleted rows too

**Found by.** An independent model-run test of the command line.

**How it showed.** Named by a parent, a part or a glob, a table whose rows were 1 and 3 loaded as 1, 1, 2, 3, 3.

**Cause.** A table's log was looked for only in the folder where a walk began. `_spark_metadata` was not known at all.

**Fix.** `LakeTables` looks in every folder above every listed file, through links too. The output of a Spark stream is
refused in the same way. A text or Arrow file under a Delta, Hudi or Iceberg table is not one of its files, and still
loads.

**Test.** `test_the_files_of_a_lake_table_are_refused_however_they_are_named` and `test_so_are_those_of_a_spark_stream`
in `proof/acceptance/test_load_choices.py`. They fail on the released build. The script that showed it now finds nothing
wrong.

**Two more layouts.** An independent model-run test of the clients copied one of Tidewater's own tables to disk and loaded
`copy/*.parquet`: compacted rows came twice. Its metadata lies beside its data, and `LakeTables` looked only for a `metadata`
folder. A data file with a checksum in its name is now refused beside such metadata, or in a folder named as a table's is.

The same test suspected Databricks' output, where parts of failed and overwritten jobs stay beside `_started_N` and `_committed_N`.
They did load. Refusing every such folder would refuse every export from Databricks, so a file loads if a marker lists it as added
and none as removed. No Databricks was at hand: the test writes the markers itself, and one that cannot be read vouches for nothing.
The tests are `test_so_are_those_of_tidewaters_own_tables` and `test_output_of_databricks_loads_only_as_far_as_it_is_committed`.

**Cost and limits.** To load one such file on purpose, it has to be copied out. An Iceberg table whose data lies apart
from its metadata cannot be recognised.

**The refusal went too far.** A second model-run test had `sales-20260901.parquet` refused beside `sales-20260901.metadata.json`: a date is
eight hex digits too. The metadata's name must now have the `v` or `v-2` that every release puts before the checksum.
`test_a_date_in_a_name_is_no_checksum` failed before.

A third had such a file refused in a folder named `2026090112000000-1`. A data file's name must now also have the upload's twelve digits and the `d` or `c` with a number, as in every release.
`test_nor_in_a_folder_that_could_pass_for_a_tables` failed before. The test of Tidewater's own tables used a name that no release writes, and now makes one from a real metadata file's.
