# Trying column changes, filters on fields and allow-null

An independent model-run test used these features on one real node, against a model that knows each field by its id.

## What it tried

It drew sequences of up to 60 steps on tables with structs and lists nested three deep. The steps were appends by new and by old writers; adding, renaming, dropping,
widening and allowing nulls; reusing names; partitioning, sorting and compaction; and deletes and replacements by drawn filters, half of the replacements with a change of columns before the commit.
Some 30 of the tables began on release 0.4, and went on after an upgrade.

After each step it compared live scans, receipts and scans since a position with the model: about 9,000 filtered scans in all. At checkpoints it compared PyIceberg (also in time travel),
Polars, Spark and Trino. A second run read the version that a change had just made, before its rewrite.

By hand it tried retention on a column that was dropped and added again, and Spark's `replace` while the filter's field was renamed, swapped or dropped. It also allowed nulls in partition, sort and
retention columns with writers open, and then restored that table from a backup. It killed no nodes.

Tidewater's own answers were right throughout, and no delete took a wrong row. Polars failed only with the errors that the manual lists.

## What broke

**Trino took a struct for null.** Add `s.b`, and drop `s.a`, the struct's only other field. Older files then have only a dropped field of `s`. Spark, PyIceberg and Polars still read where `s` is null from it.
Trino reads null in every row until the rewrite ends. The first run missed this, because a checkpoint waits for a small table's rewrite.

| option | result |
| --- | --- |
| List it as a fault of Trino | It gives wrong answers for as long as a large table's rewrite takes |
| Turn only Trino away | The catalog knows an engine by its library, which Trino shares with Spark. A metadata file cannot know its reader at all |
| Withhold the version from every stock reader | Chosen. Spark waits needlessly, but only after such a drop |

A file can lack any added field, whatever schema its name gives. So the rule asks whether the struct keeps a field that it was created with.
Trino's time travel to a snapshot from the middle of that rewrite is still unguarded, and the manual says so.

**A filter on one field read its whole struct.** The filter cut the struct down, but the Parquet reader chose whole columns. Scans and deletes now use a reader that cuts structs too.
Rewrites must not use it: they copy a row group whose schema matches, and would then keep a dropped field's values.

These are medians of nine scans from Python, on four cores that other work kept busy. The struct has four fields.

| | plain column | field, before | field, after |
| --- | --- | --- | --- |
| 1,000 rows | 20 to 28 ms | 27 ms | 22 ms |
| 3 million rows, every file read | 204 to 234 ms | 518 ms | 245 ms |
| 3 million rows, one file of ten read | 34 to 37 ms | 78 ms | 36 ms |
| counting for a delete, median of three | 173 ms | 462 ms | 183 ms |

## Adding a column, beside PyIceberg

Each added a column to 3 million rows in the same store, seven times in turn, in two runs. Tidewater's medians were 47 and 36 ms, and PyIceberg's 40 and 22 ms.
PyIceberg had no catalog to commit to, so its time is only that of storing one metadata file.

## Changed tests

`replyWithoutPositiveProofIsNoSuccess` now slows its passes, so that it still forges a watch. That left a seal's answer, where a quick checkpoint gets its receipt, without a forgery. It now has one.
