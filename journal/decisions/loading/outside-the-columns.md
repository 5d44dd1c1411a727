# What a file says outside its columns

*What does a file say outside its columns?*

The loader read a Parquet file's columns and nothing else. Files from pandas, Spark and pyarrow then loaded without an
error and with wrong values. The rule for each case is the value that the writer's own reader gives, or a refusal.

| case | what loaded | now | why |
| --- | --- | --- | --- |
| a named pandas index of evenly spaced integers, in Parquet or Feather | nulls | the values | A slice keeps the whole frame's range, so one that does not fit the row count is refused. |
| dates in Spark's or Hive's legacy calendar | up to 10 days off | shifted back | 0001-01-01 is a common stand-in for "unknown", so refusing would stop real loads. |
| timestamps before 1900 in that calendar | off by days or minutes | refused | The shift depends on the writer's time zone and its JDK. Spark refuses them too, unless told. |
| durations, intervals and periods | bare numbers | refused | Any unit that we chose would be a guess. Arrow input already refused them. |
| a folder such as `dt=2026-09-01` | nulls | the value, in every format | |

A folder fills only the rows that lack the column: [at first it replaced nulls too](../../bugs/loading/folder-replaces-nulls.md). Letting the folder always win, as Spark does, would turn a
`ts` column under `ts=2026-09-01` into midnights. In JSON Lines
each row decides. A folder for which the table has no column gives a note and no refusal, since `/data/run=5/` need not
be a partition.

## A folder is one stream

A stream for each file would let a folder grow between runs. But it costs a log write to open each, and leaves thousands
of streams in the manifest. One stream over the sorted files pipelines small ones and resumes by one offset. The price is
that a resumed load checks every file again, and that a changed folder needs a new name.

## Arguments

The JVM decodes arguments before any of our code runs, in the charset of the C library's locale, and no flag changes that.
So the launcher sets `C.UTF-8` when the locale is ASCII, or names one that is not installed, which containers often do. A
real Latin-1 locale is left alone. Bytes that still cannot be decoded are refused, because two stream names could become one.
