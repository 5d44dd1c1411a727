# A running Spark stream gives null for the new digits of a widened decimal

**Found by** an independent model-run test of the clients and the stock readers. **It is open.**

**How it showed.** A stream was running when `decimal(5,2)` became `decimal(9,2)`. It wrote null for 1234567.89 and moved on, with no error. A stream that
was restarted after the widening wrote the value. After `int` to `long` or `float` to `double` a running stream fails, and resumes rightly. A batch query that was planned earlier is refused.

**Cause.** A query keeps the schema that it started with, and follows the table's new snapshots. Iceberg's reader takes a decimal's precision from the file and does
not compare the two. Spark then makes null of what overflows. The same happens on a table that Spark writes itself.

**What was tried.** A file that an old query cannot read would turn this into a failure. Widenings within four bytes, from four to eight, from eight to a
fixed length and between fixed lengths all gave null, and the specification has no other form.

**What was rejected,** by reading. Committing the widening as an `overwrite` would stop restarted streams too, for good. A look-up does not say which schema its sender holds. A token for each table could carry that,
but a catalog that was opened without a token sends none.

**The remedy was not enough.** With Spark's default cache, a stream that was stopped, and started again in the same session just after the widening, also wrote null. It needed `REFRESH TABLE`.

**What was built, and taken out.** The one thing that Iceberg's Java library checks when it refreshes a table is the UUID. So the catalog was made to serve a UUID that changed with each widening of a decimal.
PyIceberg's `refresh()` then raised, where it had given the right rows, so only requests whose `X-Client-Version` named the Java library got it. That worked: a running stream stopped with
"Table UUID does not match" before it read a wider value, and a new query resumed from the same checkpoint.

It was taken out because it is false. Iceberg means a table's UUID never to change. Every engine on that library would have seen a new table, at each such widening and by turns during a rolling upgrade,
and only Spark is tested here. [N27](n27-incremental-scan-skips-a-commit.md) and N28 both came from telling one reader something untrue. No true statement that a writer can make was found to stop the stream.

**Test.** `test_history.py` has the running stream as expected to fail, and the restarted one as passing.

## Beside it: Polars

**It is open.** Polars refuses, with an error, a filter on a decimal partition column if any of the table's schemas gives it another precision. No rewrite ends that, and `test_known_readers.py` has it.
`use_metadata_statistics=False` gives the right rows. Two changes to the served metadata were run through a proxy, and each let the filter pass:

| the older schemas are | what then fails |
| --- | --- |
| left out | Polars, on a snapshot that still names one. So they could go only once the history has expired, and never from a receipt's file |
| listed with the wider type | Polars, on every older snapshot, whose files no longer match their schema |

Neither was kept. By its code, either would also make Polars trust that table's decimal bounds, which it can [misread in silence](k10-stock-readers-wrong-rows.md).
