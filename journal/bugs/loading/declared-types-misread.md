# `00501` became 501, since Parquet's null type was read as its storage

**Found by** an independent model-run test. pandas stores a column of `None` as INT32 marked as the null type. `--like`
made it an `int`, and the next day's text was converted.

**Cause.** Any annotation that the reader did not know was passed over, in favour of the physical type.

**The whole kind.**

| declared | was read as | now |
| --- | --- | --- |
| the null type, at any depth | int | string |
| enum or JSON, without the older annotation | binary | string |
| a variant | a struct of two binaries | refused |
| an annotation or a time unit newer than the library | its storage | refused |
| Arrow's `opaque` and `bool8`, pandas' interval | bytes, an int, a struct without its closed side | refused |

Other Arrow extensions are still read as their storage, as Arrow asks. Refusing all would stop BigQuery's exports, which mark
plain timestamps.

**A second way to the same loss.** DuckDB writes a column of nulls as a plain INT32, so nothing can be honoured. Hence text
with a leading zero, in a Parquet or Arrow file, is refused by a column of numbers. CSV declares no types, so there the
table's type decides. Clients' values and HTTP bodies keep the released rule too.

**Tests.** `test_ordinary_input.py` has the null type, the zeros, variants, intervals and `bool8`. The enum and
unknown-annotation cases have no test.
