# One set of value rules, and how Python follows them without a copy

*How does Python follow the value rules without a copy?*

## The problem

The Python client fitted values to columns with Arrow's casts and Python's parsers. An outside check found that
`Decimal("19.99")` became 19.990000000000002, that `"1704121512301"` became a day in 1704, that `"0xFFFFFFFF"` became -1, and that
`"yes"`, `"2024/01/31"` and `NaT` were refused. Writing the cases into one table showed that Java had three sets of rules as well:
objects, JSON and Arrow each decided for themselves. JSON took the number 1234 for Base64, and a list of `struct<value, key>`
went into a map with its parts swapped.

Python cannot simply leave bad rows to the `append` call. It pipelines, so a batch has its offset before the one ahead is
answered, and `append` promises to raise, or to call `on_rejected`, before it returns.

## Options

| Option | Why not, or why |
| --- | --- |
| Port the Java rules to Python, and hold both to the table | The table catches only what is in it, and every fault found was an input that nobody had listed. Parsing in Python is also slow. |
| Let `append` drop and report bad rows on the node | A repeat of a stored batch must report the same rows, offsets stop being known to the client, and `on_rejected` would run after the cursor is stored. |
| Ask a node to check every batch | A round trip and three times the bytes for the job whose types are right already, which is most jobs. |
| Ask a node to convert only what is not already of its column's type | Chosen. Python's test may be as timid as it likes: if it says "not exact" wrongly, that costs a round trip. It never makes a value. |

Only the last was built. Dicts travel as tagged JSON and are fitted by the Java client's own `RowBatchBuilder`. Plain JSON would
lose what the rules turn on: `2.0**62` prints as 4.611686018427388e18, which is another long, and bytes and text look alike.
CBOR has the tags, but would have been a new dependency for one call. Frames travel as Arrow.

## Where the three sets disagreed

- **A number into a `string`.** JSON took it, and the rest refused. Refusing everywhere would break loading a file whose ids are
  sometimes numbers, for which `--like` infers `string`. So integers and decimals are taken everywhere. The
  price is that such a column sent to a text column by mistake is no longer caught. Floats were taken too at first, on the guess that
  this loses no digit. But pandas reads ids with a gap as floats, and `501` was stored as `"501.0"` where 0.1.0 had refused it. They are refused again.
- **Nanoseconds** are the one case with two outcomes. Both clients dropped them and files refused them, each by its documents.
  One outcome would either refuse `Instant.now()` or cut a file's digits in silence.
- **NaN.** pandas writes it for any missing value, so it is null where no number belongs. An integer column still refuses it.
- **A list for a struct** is by position, and is now taken only in a Java row that is itself given by position.

## Speed

Rows of ten columns and 200 bytes, one stream, until the last is acknowledged. The job, three nodes and the store shared
one noisy 8-core virtual machine, with cold JVMs. Old and new ran alternately, three times each, in thousands of rows a second.

| Input, and rows in a batch | Before | After |
| --- | --- | --- |
| Arrow, 10,000 | 192, 192, 172 | 1,071, 943, 1,554; and 875 in a later run |
| Arrow, 100,000 | 243, 250, 260 | 746, 904, 1,393 |
| dicts, 10,000 | 149, 196, 175 | 259, 325, 493 |
| the same with 1% bad rows | 35, 38, 28 | 179, 209, 272 |
| dicts, 1,000 | 119, 196, 181 | 168, 219, 349 |
| the same with 1% bad rows | 23, 34, 27 | 83, 108, 221 |
| dicts, 100 | 31, 39, 50 | 125, 98, 84 |
| the same with 1% bad rows | 14, 20, 31 | 13, 14, 20 |
| dicts with one column as text, 10,000 | 67, 161, 185 | 193, 243, 265 |
| the same, 100 | 12, 49, 29 | 16, 23, 36 |

The goals were a million rows a second from Arrow, and half the clean rate with bad rows. Arrow is about at its goal, and
under it in four runs of seven. The client needs 2 to 4 ms of CPU for 10,000 rows, so its ceiling is over two million, and it is the
machine that is full. On a busy 32-core one the default buffer gave 0.6 to 1.2 million, and one of 256 MiB 2.3 million.

Bad rows meet their goal from batches of 10,000, are just at it with 1,000, and miss it with 100. There the round trip of 1.5 to 2 ms is ten
times the packing, and the new client is no faster than the old. That is the price of having no rules in Python.

| Change | What it gave by itself |
| --- | --- |
| The node copies Arrow columns without nulls in bulk, and validates once instead of twice | 50 ms and 174 MB for 100,000 rows became 11 to 14 ms and 83 MB |
| Measuring the Arrow stream before writing it | 5.2 ms became 1.7 ms for 100,000 rows |
| Finding odd values with `list.index`, and overflows in one pass | fitting 10,000 dicts with 1% bad took 31 ms of CPU, then 26 |
| A column of dicts that is all text, or all of one class of number, travels as Arrow | 63, 64 and 108 thousand rows a second became 193, 243 and 265. I had guessed that tagged JSON would do for every row that needs converting |
| A default buffer of 128 MiB, with S3's delays | nothing that three runs could show on 8 cores, so it stays at 64 |

The connection and the node's storing of large batches beside the log landed in between, and were not measured apart.

## Exits

A job that never closed its stream lost its last batches and exited 0. An exit handler covers the plain case, and three others needed more.

- A forked worker ends with `os._exit`, which runs no handler, so opening a stream wraps that function.
- `Pool` kills its workers with SIGTERM. A Python signal handler can miss a signal that arrives just before the worker blocks on
  the pool's lock, which would hang the parent. So a pool's worker waits for each append, unless it is in a `with` block.
- asyncio looks names up in an executor that refuses work once the main thread has ended. The client's loop starts its own threads.

Two more came from importing the client late, and both exited 0 without their rows.

- After the main thread has ended, Python refuses to import its thread pools, which pandas needs. The client now imports them with the hook that they ask for run at once.
- An exit handler that is registered by another is never called: one batch of three was stored. Python does drop it while threads still run, so its finalizer flushes.

## Every kind of input

One stream of rows with ten columns and about 200 bytes, in thousands of rows a second until the last is acknowledged. The job,
three nodes and the store shared a noisy 8-core AMD EPYC. A range spans three or four runs, and a single figure is one run.

| Rows in a batch | Arrow | Polars | pandas | Dicts | Dicts, 1% set aside | Dicts with a column to convert |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1.6 | 0.9 | 0.4 | 2.0 | | |
| 100 | 157 | 88 | 35 | 84-125 | 13-20 | 16-36 |
| 10,000 | 875-1,554 | 1,045 | 1,236 | 259-493 | 179-272 | 193-265 |
| 100,000 | 746-1,393 | 1,039 | 1,102 | 415 | 291 | |
