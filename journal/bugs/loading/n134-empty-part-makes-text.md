# One file without values made a gained column a `string` (N134)

Found by an independent model-run test of the command line. A part had only a header, and the amounts of the others were text for good.

**Cause.** Each file was given a type by itself, and "no values" came out as `string`, which wins.

**Fix.** Files add evidence to one guess. An empty column, of Parquet's null type or any other, counts only if no file has a value.
[One guess](../../decisions/loading/one-guess-of-types.md) has the design and its cost.

**Test.** `test_gained_types.py`: "empty cells", "null type", "typed nulls" and "empty lists". Each fails on 0.3.0.
