# Writing and reading Parquet pages ourselves

*Why our own Parquet writer?*

## The problem

A burst is 2,000 merges of 100 to 40,000 rows, 13 million rows in all, on about a dozen cores. Earlier prototypes put
Iceberg's generic writer at 5 ms a file plus 2.5 µs a row, and parquet-java's column writer at 0.06 ms plus 0.85 µs,
but only with dictionaries switched on by hand for the two columns known to repeat. A table store cannot know that.

A row batch is already nearly Parquet's plain encoding, so the choice was between feeding parquet-java a value at a
time and copying arrays into pages. Reading raised the same question, and parquet-java's file reader needs a 20 MB
Hadoop jar at run time.

## Measurements

Thread CPU, best of three, on a shared machine where repeats differ by up to 30%. Ten columns, about 200 bytes a row,
zstd level 1 and page checksums in both. parquet-java 1.18.2 had the hand-picked dictionaries and made no Iceberg
statistics; ours chose dictionaries from the data and did.

| Rows | parquet-java's column writer | Own pages |
| --- | --- | --- |
| 1 | 86 µs, 2,750 B | 29 µs, 1,460 B |
| 100 | 174 µs, 13.3 kB | 105 µs, 12.5 kB |
| 1,500 | 1,345 µs, 133 kB | 924 µs, 132 kB |
| 40,000 | 32.5 ms, 3.30 MB | 29.5 ms, 3.15 MB |

**The guess was that large merges would take half the time. They took 10% less.** A profile of the burst showed why:
59% of encoding is inside zstd, and the free-text column alone costs it 345 ns a row. So the next tries were on zstd.

| Level | 1,500 rows | 40,000 rows |
| --- | --- | --- |
| -3 | 868 µs, 171 kB | 25.3 ms, 4.06 MB |
| -1 | 946 µs, 162 kB | 27.1 ms, 3.84 MB |
| **1** | 987 µs, 132 kB | 28.5 ms, 3.15 MB |
| 3 | 1,393 µs, 130 kB | 34.9 ms, 2.97 MB |

| The text column alone, level 1 | ns a row | Bytes a row |
| --- | --- | --- |
| **Defaults** | 345 | 36.6 |
| Matches of at least 7 bytes | 419 | 37.8 |
| The same, with a table of 2^8 hashes | 234 | 51.3 |

Every faster setting gave up more in bytes than it saved in time, and those bytes are uploaded during the same burst.
Skipping compression for random columns is pointless: zstd gives up on UUIDs in 2 ns a row. LZ4 and snappy were not tried.

The next item in the profile was `Arrays.equals` in the dictionary, at 12% of encoding. Comparing words inline took
the warm burst from 10.4 s to 9.8 s, in runs made side by side.

## The choice

Own pages, on parquet-java's Thrift structures. Speed on large merges would not have justified them alone. Together
with small merges at 30 to 65% less, dictionaries chosen from the data, NaN counts, and no Hadoop in the server or the
CLI, it does. Encodings that we never write are still decoded by parquet-java.

- **Dictionaries.** Each column chunk starts with one. It is dropped if over 90% of a page's first sixteenth (at least
  256 values) is new, if it saves under 15%, or at 1 MiB. Ids and free text therefore waste only the hashing of a sample.
- **Levels and indexes** are one run per page, repeated or bit-packed, with no search for shorter runs.
- **Reading** a million rows into batches takes about 0.3 s, against 0.7 s for Iceberg's generic reader. A real file of
  3 million flights takes 0.7 s in a fresh JVM.

## Statistics that would have lost rows

A bound is only useful if every reader orders values as the writer did.

| Case | What we write |
| --- | --- |
| Iceberg's Java library compares UUIDs as signed numbers, and Parquet as bytes | no bounds |
| Parquet's statistics have no NaN count, and Spark sorts NaN highest | no row-group bounds where there is a NaN; the manifest has bounds and a count |
| Some engines tell -0.0 from 0.0 | a bound of zero takes in both |
| Page checksums leave the footer unprotected, and a damaged bound prunes silently | a CRC just before the footer |

Tests write the edge values of every type, nested and not, and read them with stock Iceberg. PyIceberg and pyarrow
(with page checksums on) also read such a table, and gave our row counts under three filters.
