# Older files never gained a struct's fields past the first few hundred

This is what [N32](n32-pyiceberg-not-equal.md) had left for good: PyIceberg's `!=` on such a field gave old rows, and Polars failed on it. A writer can prevent both, so it was ours.

**Cause.** A top-level column of nulls is written without encoding, but a field inside a struct must repeat that struct's nulls, and went through the encoder row by row.
The bound kept that from [swelling footers](../lake/n12-unreadable-footer.md).

**Rejected, by arithmetic.** Only dropping the bound: 8 million rows and 5,000 fields are 40 billion slots and 10,000 row groups, or 5 GB of footers. A bound on cost instead of width
would only have moved the hole.

**Fix.** `BlankLevels` works out each struct's nulls once, and gives them to every blank leaf as runs. Runs count towards a row group's size, so a struct that is null at random
cannot make one too large. The root's name now says which fields are blank by id, as `table_blank_above_N`, since they are no longer the last columns. The older name is still read.
The bound and its second way of padding are gone.

**Tests.** `OutdatedFilesTest.aStructGainsThousandsOfFieldsAndKeepsItsNulls`, in which 300,000 rows gain 3,000 fields twice over in under 4 MiB, and `anAddedFieldSaysWhichStructsAroundItAreNull`.
`test_filters_on_a_struct_that_has_gained_hundreds_of_fields` takes over from two cases that were expected to fail.

**Left.** A file that the last release left narrow is named as if it were whole. It gains the fields at the table's next rewrite, which adding any column brings about.
