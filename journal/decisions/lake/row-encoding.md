# The row encoding, and reading Arrow without Arrow's vectors

*Why a native row encoding?*

## The problem

The main workload sends about 30,000 batches a second, each of 3 to 13 rows of 200 bytes. A node checks every batch before
it acknowledges it, since a bad value found during a merge could neither be dropped nor stored. It then keeps the bytes in
its log, and later turns hundreds of them into one Parquet file while a checkpoint waits. So the fixed cost of a batch, in
bytes and in CPU, counts for more than the cost of a row.

Arrow IPC was the obvious choice. A prototype had measured it at 13 rows: 4,217 B as a stream and 9.8 µs to parse and
validate, or 3,529 B as a bare message, 6.0 µs with Arrow's checks and 1.2 µs with checks of our own. Loading 600 messages
took 1.5 ms. It had also shown that Arrow's reader trusts its input: of 20,000 one-byte corruptions, 22 allocated over
64 MiB and 2,152 leaked off-heap memory.

## What was measured

`RowBenchmark`, with the main workload's ten columns: CPU of one thread, the median of five half-second windows, on an AMD
EPYC with JDK 25. It ran twice, at load averages of about 16 and up to 95 on 32 cores. Encoding, unchanged between the runs,
differed by up to 4x, so only large ratios mean anything. Sizes are exact, and allocation is steady. The text is drawn from
2,000 words, so the compressed sizes cannot be compared with the prototype's.

| A batch of | 3 rows | 13 rows | 100,000 rows |
| --- | --- | --- | --- |
| Native, bytes (600 together at zstd 1, or the one) | 607 (299) | 2,599 (1,177) | 19.9 M (7.0 M) |
| Arrow stream | 2,070 (337) | 4,193 (1,253) | 21.2 M (8.2 M) |
| JSON Lines | 1,014 (323) | 4,402 (1,371) | 34.0 M (10.4 M) |
| Native: validate | 0.15, 0.23 µs | 0.36, 0.27 µs | 1.9, 1.8 ms |
| Arrow Java: read and `validateFull` | 13, 16 µs | 14, 14 µs | 26, 21 ms |
| Our Arrow reader: read, convert and check | 5.8, 8.0 µs | 11, 12 µs | 33, 42 ms |
| JSON Lines: read and check | 9, 13 µs | 41, 40 µs | 306, 295 ms |
| Allocated by validate; by Arrow Java | 56 B; 24 kB | 56 B; 33 kB | 56 B; 69 MB |

At 30,000 batches a second, validation takes 1% of a core where Arrow's takes 40%. Compression hides nearly all of Arrow's
extra bytes: the saving in the store is only 6 to 11% for small batches. It is in memory, on the network and in what zstd
has to read that 3.4 times the bytes would be paid for.

Three ways to turn 600 batches of 13 rows into one:

| Way | CPU | Allocated |
| --- | --- | --- |
| Decode each, then concatenate | 4.5, 5.2 ms | 8.5 MB |
| Decode all into shared builders that grow by doubling | 1.6 ms | 5.1 MB |
| The same, with text columns sized from the first sixteenth of the batches | 0.57 ms | 2.4 MB |

The second row was no better than the prototype's 1.5 ms for Arrow. It allocated three times its 1.6 MB of input, which led
to the third.

## Choices in the encoding

These were reasoned, and the alternatives were not timed.

- Numbers have a fixed width. Checking a column of longs is then one addition, decoding it is a copy, and zstd removes the
  zeros later.
- A string column has all its lengths before all its bytes, so one pass over 8-byte words shows that it is ASCII.
- The fields of a null struct still take a bit each. Without that, one bit could stand for thousands of slots, and no count
  could be checked against the bytes that are left. Even so a null long grows 72-fold, so validation also adds up the
  decoded size.
- Dates end at the years 1 and 9999. Python cannot represent others, and Iceberg's hour transform overflows near the end
  of a long.

## Reading Arrow

Python clients and files still bring Arrow. Guarding Arrow's reader means checking every length before it does, which is
most of a reader, and the rows would then be copied to the heap anyway. So `formats` uses only Arrow's message definitions,
and pays for each slot and byte from a budget before it allocates. Arrow's vectors remain in the tests, as an independent
reader. The price is speed on large batches, where ours takes 1.2 to 2 times as long, since it copies slot by slot.

Fixtures written by the real libraries overturned three assumptions, after all our own round trips had passed:

1. *The file form is a stream between a magic word and a footer.* Polars 1.44 writes the schema without its length, and its
   dictionaries after the batches that use them. Files are now read by their footer, from a temporary copy.
2. *lz4-java reads LZ4 frames.* It refuses linked blocks. pyarrow's small fixtures passed, and Polars's did not.
3. *Commons Compress will do instead.* It was correct, and took 22 s for three million flights in a Feather file, where the
   same rows took under 6 s as CSV. A decoder of 90 lines that writes into one flat array takes 1.1 s, the same as no
   compression. It is the one piece of plumbing here that we wrote ourselves.

Arrow Java 19's validator refuses maps, and decimals that use all their digits, so pyarrow's full validation was run once on
our output instead, and passed. FastCSV 4.1 has no way to refuse an unclosed quote, which would swallow the rest of a file;
4.4 has one.

## Fuzzing

`FuzzTest` damages valid input in up to three places, for 13 pairs of parser and input. Each input must be read or refused
within a cap on allocation. 300,000 rounds of each at a cap of 32 MiB found nothing, nor did 100,000 at 8 MiB with the new
LZ4 decoder. Random damage seldom builds a consistent bomb, so those have tests of their own: a 656-byte dictionary that
stands for 10 GB, and a 224-byte column of two billion nulls.
