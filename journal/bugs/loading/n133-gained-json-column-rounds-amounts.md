# A column from a JSON file rounded exact amounts (N133)

Found by an independent model-run test of the command line. 1.000000000000000001 was stored as 1.0, though `--like` inferred a decimal.

**Cause.** The number had become a double before its type was chosen.

**Fix.** JSON numbers are judged by their digits, in files and over HTTP. JSON strings still gain a `string`, whatever they spell, and the manual now says so.
[One guess](../../decisions/loading/one-guess-of-types.md) has the design and its cost.

**Test.** `test_gained_types.py`: "amounts". Each fails on 0.3.0.
