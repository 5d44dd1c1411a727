# N53: the Spark follower failed for good one `history` after its first run

An independent model-run test of the Python client and the stock readers found it. It stopped with "Cannot load current offset", though it was never away for long.

**Cause.** With `availableNow`, Iceberg's source looks up the query's first snapshot at every start. It failed the
same way on a table of Iceberg's own writer, after `expireSnapshots`.

**Fix.** The example uses `trigger(once=True)`. A writer could help only by keeping every snapshot for ever, so `availableNow`
itself stays limited, with an expected-to-fail test. Both followers also wrote their position in place, so that a kill could
leave it empty. They now rename a finished file.

**Tests.** `test_the_spark_recipe_outlives_the_snapshot_that_its_stream_began_at` and `test_a_position_is_never_written_in_place` in
`test_history.py`. The script now says right.

**Cost.** Spark marks that trigger deprecated, and a run is one batch.
