# N32: PyIceberg's `!=` on an added column returns null rows until compaction

An independent model-run test of the Python client and the stock readers found it. It is not fixed, and its script still shows it.

In a file that lacks the column, PyIceberg takes `null != 'ok'` for true, also on a table that Iceberg's own writer made
through Spark. A writer could rewrite every older file whenever a column
is added, at the cost of the whole table each time, and versions from before that would stay wrong. That was not attempted.

`and status is not null` avoids it. `test_known_readers.py` has it as expected to fail.
