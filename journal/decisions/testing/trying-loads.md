# Trying loads and values

*Does exit 0 mean that every row is stored with its values?*

An independent model-run test tried the rules for loads on real processes, with release 0.4 beside them.

## What held

| tried | result |
| --- | --- |
| 60 drawn CSV files of over twelve pieces, with quoted line breaks, rows inside quotes, values longer than a piece, stray quotes, emoji, three line endings, UTF-16, and a bad row just before a piece's end | Every good file gave the drawn rows, and every bad one stored nothing. 0.4 ran beside those with a header, and DuckDB beside those in UTF-8. DuckDB counts records, not lines, so its error lines cannot be compared |
| about 35 exports of pandas, Polars and DuckDB: into a declared table, a gaining one, `--like`, and a post | the frame's values, or a refusal that names the cause |
| 20 exports of a real PostgreSQL table | with the flag that each refusal named, the table's values, apart from the faults below and PostgreSQL's own styles of dates and bytes, which are refused |
| 120 variants of a CSV and a JSON file, as people save them | no misreading |
| nanoseconds in 15 Python forms, and long numbers in 9, through streams and transactions | all refused, and times cut on request |
| eleven kinds of body without rows, as a replacement over HTTP | all refused |
| zstd that is cut, joined, or followed by other bytes | read whole, or refused |

The line of a byte that is not UTF-8 can be 3,500 lines early, as in 0.4. The message says "here, or soon after".

## What broke

**A raw call was rounded by a gained `double`.** The author held that a tablet's owner does not know the table's rules, and checked on the receiving node. But every tablet has them.
Only the threads that decode a batch on arrival do not. Those now decode as if the table gained columns, since rows that pass so are right under any rules, and leave a refusal to the owner.
That replaces the second decoding. A repeat is exempt, because its first copy may have been rounded before the rule was turned on.

**HTTP's streams and transactions could not ask for anything.** A new field in `append` would have changed the frames, and 0.4's nodes refuse unknown fields. So when a request has such a parameter, the receiving node
reads the rows and passes them on as Arrow. That format goes by names, as JSON does, so a repeat after an added column is still recognized. A replacement's part is named by its body and those parameters,
or a refused request with `binary=base64` would have left a part that its corrected repeat took for its own.

**`deadbeef` in a request was read as Base64.** Our first fix refused from three digits on. Then we found that the history check is itself a correct program which sends random Base64 in single rows, and would have failed at random:
three bytes look hexadecimal once in 140 times. The limit is now five digits, which six random bytes reach once in 33,000 times, or any length that padded Base64 cannot have.
**A lone value of four hexadecimal digits in a request is still read as Base64,** which is what the manual says that it is. A file's is refused.

**MySQL's `ENCLOSED BY` export had no right reading.** The refusal advised `--quoting backslash`, which stored the quotes, or `--null`, which stored doubled backslashes. `--quoting escaped` now reads it, and Spark's default too.
Outside quotes, Spark means a backslash as text and pandas as an escape, so that is refused. The test's MySQL and Spark files were written by hand.

**`--null` turned empty strings into nulls.** PostgreSQL's CSV with `NULL '\N'` writes an empty string as an empty cell, and we stored both as null. With the flag, an empty cell is now the empty string.

**DuckDB's `\xAAbc`, which is three bytes, was read as PostgreSQL's two.** Without a flag, `\x` now needs lower case. A column in which every value is like `\x0012` is still read as PostgreSQL's. SQL Server's empty `0x` was read as Base64.

**Times with one reading were refused:** PostgreSQL's `+00:19:32` for old dates, Go's and JavaScript's zone names after the offset, and the `date` command's year after the clock.
PostgreSQL's escaped bytes were refused without naming the flag.

**An empty argument to `append` no longer said that it was empty,** since `--command` had made the files optional. An existing test showed it.

## Left as it is

- A comma-separated text export with escapes and no `\N` keeps its escapes. Refusing it would refuse every CSV with a path such as `C:\temp`.
- An unnamed index of small whole numbers in CSV or Parquet is left out, as the manual says, even if the table has a column that the file lacks.
- A client of 0.4 still rounds into a gained `double`, since it sends doubles.

## The author's changed tests

Three had lost a case: an empty Arrow file in a commit, the type that is inferred for nanoseconds, and the columns that a frame with an index brings. Each is back.
