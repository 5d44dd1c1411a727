# N70: Uuids of wrong lengths that added up were accepted, and shifted their neighbours

Found by an independent model-run test of the clients, with 15, 16, 16 and 17 bytes given to `appendBytes`.

**Cause.** The encoding has no lengths for uuids and wide decimals, and only the encoding was validated.

**Fix.** `BatchEncoder` checks each length and names the row. Its failures now reach `withOnRejected`, which a null in a required
field had also bypassed.

**Test.** Both cases of `TypedValuesTest` failed before the fix. The script that showed the bug passes.

**Cost.** One comparison for each such value, not measured.
