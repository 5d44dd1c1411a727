# Writing for the readers that exist

*What makes Spark, Polars or PyIceberg miss rows?*

Tidewater encodes Parquet and Iceberg's metadata itself. Its tests had read the result with Iceberg's Java library and,
for plain types, with PyIceberg. That shows that the files follow the specification, not that an analyst gets the right
rows. So `acceptance/test_stock_readers.py` writes edge values of every type under every partition transform, reads them in
Spark, PyIceberg, Polars and DuckDB, and then filters on each value, because a wrong bound shows only when a file is
skipped.

The first run had 17 failures in 316 cases. Spark had none of its own. Four were a bug in our Python client, which could
not build an empty batch with a uuid column, so a cursor-only append to such a table raised. The rest were faults in readers:

| reader | fault | effect | what we do |
| --- | --- | --- | --- |
| PyIceberg, and Polars through it | its Avro decoder returns a double as a 32-bit float: 0.1 becomes 0.10000000149 | a filter on a double partition silently finds nothing | refuse the partitioning, for floats too, since they can be widened |
| PyIceberg, Polars | orders UUIDs as bytes, where Java uses signed numbers | the same, or an error, on a uuid partition | refuse it; `bucket` works |
| Polars | pads a decimal bound with zeros, so -0.01 reads as 2.55 | a filter silently skips files, or fails | write negative bounds in 16 bytes |
| Polars | cannot widen a decimal across files | an error | documented |
| PyIceberg | drops the null mask of a list or map of structs, on any input | null reads as empty | documented |

The rule we took: where a reader would silently lose rows and the writer can prevent it, the writer does, even when the
fault is the reader's. Nobody who gets a short result will look for the cause in a compatibility table.

## The decimal bounds

Negative amounts are ordinary, so refusing was no option.

1. **Leave negative bounds out.** The specification allows it, and it costs a little pruning. The errors went away, and
   it was committed. The filter test then still lost every negative row in four of the eight decimal cases: Polars reads an absent
   decimal bound as 0. That was worse than before, since a loud failure had become a silent one.
2. **Tell users to pass `use_metadata_statistics=False`.** Not tried: it protects only those who read the docs.
3. **Sign-extend to 16 bytes.** Released first. Java and Python read any length, and Polars had nothing left to pad. But
   the specification asks for the fewest bytes, and DuckDB's and ClickHouse's decoders shift by the length: they read
   -1234 as -1. The loss had only moved, to readers that are right about conforming files.
4. **The type's least value as the lower bound.** It conforms, and Polars then fails loudly instead of missing rows. That
   breaks filters that worked, and ClickHouse still misreads a negative bound of 8 bytes.
5. **Leave out the negative bounds and the null count.** Chosen below 36 digits. Polars gives a literal 38 digits and casts
   the column, and through a cast it prunes only a file whose bounds are equal and whose null count is 0. Fed statistics
   directly, 0 of 9 filters found their row with a count and 9 of 9 without. I first took that for the whole rule; at 38
   digits there is no cast, and 7 of 9 still missed. There option 4 works outright, since the least value takes 16 bytes.
   What is left is a literal that is given the column's own narrow type. Option 4 would make that an error, but every
   other filter too.

The rule is applied where a manifest is written, so a manifest that is folded sheds its old 16-byte bounds.

## A required field of a null struct

PyIceberg binds a filter twice, to the table's schema and to the file's, and each time "is null" on a required field
becomes false. Relaxing only Iceberg's schema therefore changed nothing. Both now call the field optional.

## Values that have no agreed partition

`truncate(10, n)` of the lowest integers overflows: Java wraps round to the highest partition, where `n < 0` does not
look, and Python does not wrap. PyIceberg hashes the decimals -128, -32768 and so on with one byte too many.

| option | why not |
| --- | --- |
| clamp the partition to the lowest integer | ranges work, but Java's `n = X` looks in the wrapped partition |
| refuse the partitioning | `truncate(10, id)` is ordinary, and tables that have it exist |
| refuse the rows | -1.28 is an ordinary amount |
| **list their files under a second spec with no fields** | chosen: it is how Iceberg lists files from before a table was partitioned, so every reader opens them |

It costs a merge that has such a row one more file and one more manifest. A round of maintenance takes one spec at a time.
