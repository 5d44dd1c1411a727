# A running Spark stream gives null for the new digits of a widened decimal

**Found by** an independent model-run test of the clients and the stock readers. **It is open.**

**How it showed.** A stream was running when `decimal(5,2)` became `decimal(9,2)`. It wrote null for 1234567.89 and moved on, with no error. A stream that
was restarted after the widening wrote the value. After `int` to `long` or `float` to `double` a running stream fails, and resumes rightly. A batch query that was planned earlier is refused.

**Cause.** A query keeps the schema that it started with, and follows the table's new snapshots. Iceberg's reader takes a decimal's precision from the file and does
not compare the two. Spark then makes null of what overflows. The same happens on a table that Spark writes itself.

**What was tried.** A file that an old query cannot read would turn this into a failure. Widenings within four bytes, from four to eight, from eight to a
fixed length and between fixed lengths all gave null, and the specification has no other form.

**What was rejected,** by reasoning alone. The catalog cannot tell a running stream's look-up from a new one's. Committing the widening as an `overwrite` would stop restarted
streams too, for good. A new table UUID would break every reader that checks it.

**Test.** `test_history.py` has the running stream as expected to fail, and the restarted one as passing.

**Beside it.** Polars refuses, with an error, a filter on a decimal partition column if any of the table's schemas gives it another precision.
No rewrite ends that, and `test_known_readers.py` has it.
