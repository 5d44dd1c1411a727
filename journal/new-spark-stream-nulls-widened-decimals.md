# A running Spark stream gave null for the new digits of a widened decimal

**Found by** an independent model-run test of the clients and the stock readers.

**How it showed.** A stream was running when `decimal(5,2)` became `decimal(9,2)`. It wrote null for 1234567.89 and moved on, with no error. A stream that
was restarted after the widening wrote the value. After `int` to `long` or `float` to `double` a running stream fails, and resumes rightly. A batch query that was planned earlier is refused.

**Cause.** A query keeps the schema that it started with, and follows the table's new snapshots. Iceberg's reader takes a decimal's precision from the file and does
not compare the two. Spark then makes null of what overflows. The same happens on a table that Spark writes itself.

**What was tried.** A file that an old query cannot read would turn this into a failure. Widenings within four bytes, from four to eight, from eight to a
fixed length and between fixed lengths all gave null, and the specification has no other form.

**What was rejected,** by reading. Committing the widening as an `overwrite` would stop restarted streams too, for good. A look-up does not say which schema its sender holds. A token for each table could carry that,
but a catalog that was opened without a token sends none.

**The remedy was not enough.** With Spark's default cache, a stream that was stopped, and started again in the same session just after the widening, also wrote null. It needed `REFRESH TABLE`.

**Fix.** The one thing that Iceberg's Java library checks when it refreshes a table is the UUID. So the catalog serves that library a UUID that changes with each widening of a decimal. A running stream
stops with "Table UUID does not match" before it reads a wider value, and a new query resumes from the same checkpoint. Stored files and pinned names keep the table's own id.

Serving it to everyone was tried through a proxy. PyIceberg's `refresh()` then raised, where it had given the right rows. So only a request whose `X-Client-Version` names the Java library gets it.

**Test.** The running case of `test_a_stream_gives_the_new_digits_of_a_widened_decimal_or_stops` wrote null before the fix, as an expected failure. The test after it checks which changes alter the UUID.

**Cost.** Iceberg means a table's UUID never to change, and this departs from that, on purpose. Any program on the Java library that holds the table must load it again after such a widening, and a catalog that records
UUIDs sees a new table. At the upgrade, that happens once for each table that has had one. Each such look-up of an altered table with decimals parses its schemas.

## Beside it: Polars

**It is open.** Polars refuses, with an error, a filter on a decimal partition column if any of the table's schemas gives it another precision. No rewrite ends that, and `test_known_readers.py` has it.
`use_metadata_statistics=False` gives the right rows. Two changes to the served metadata were run through a proxy, and each let the filter pass:

| the older schemas are | what then fails |
| --- | --- |
| left out | Polars, on a snapshot that still names one. So they could go only once the history has expired, and never from a receipt's file |
| listed with the wider type | Polars, on every older snapshot, whose files no longer match their schema |

Neither was kept. By its code, either would also make Polars trust that table's decimal bounds, which it can [misread in silence](k10-stock-readers-wrong-rows.md).
