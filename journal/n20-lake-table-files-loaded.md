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

**Cost and limits.** To load one such file on purpose, it has to be copied out. An Iceberg table whose data lies apart
from its metadata cannot be recognised.
