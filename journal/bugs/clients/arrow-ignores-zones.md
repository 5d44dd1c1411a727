# Python stored other instants while Arrow was told to ignore zones

**Found by** an independent model-run test of the clients. With `PYARROW_IGNORE_TIMEZONE=1`, which `import pyspark.pandas`
sets, noon in New York was stored as noon in UTC, and the job exited 0.

**Cause.** The client packs a `datetime` with a zone by itself, through `pyarrow.array`. That reads the variable at each call,
and then drops the zone. Dicts, frames' columns of objects and nested values were all touched. Rows that went to a node
for conversion were right, so one table could hold both meanings.

**Fix.** Times are moved to UTC before Arrow sees them, at any depth. Doing so only while the variable is set was considered,
but another thread can set it at any moment.

**Looked at, and sound.** Frames' typed columns, categories and `to_pylist` do not depend on the variable, and filters are
text. While it is set, `to_pandas` gives times inside structs and maps in UTC without a zone, as it asks. Those are the same
instants if they are appended again.

**Test.** `test_ignored_zones.py`. All five cases failed before the fix.

**Cost.** About 0.15 µs for each `datetime` in a `timestamptz` column.
