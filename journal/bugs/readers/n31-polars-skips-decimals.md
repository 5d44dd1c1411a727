# N31: Polars gave no rows for a filter on a wide decimal without bounds

Independent model-run tests of tables and of the stock readers found it: `amount > 100` gave 0 rows of 900 past the 100th field,
and `amount < 0` lost rows after a widening to 38 digits.

**Cause.** Polars reads an absent decimal bound as 0.

**Fix.** Where a top-level decimal has no bound, a manifest lists its type's. A manifest's name says which schema it was written in.

At first maintenance wrote the older manifests again, which left a window: the versions between a widening and its round kept the old
bounds, and the second script still showed the fault. So did a test of ours, one run in six, whose fixture took any round for the last one.
Now the widening's own commit lists every file again (`Relister`). A large table's manifests do not fit in memory, so each is stored before the
next is made, and one version swaps them all in with the schema. A round that the widening overtakes is discarded.

A table of an earlier release used to wait for its next commit, since whether a version wants maintenance is stored with it. A version's name now
says whose rules judged it, and an owner gives an inherited one a round at once if its columns could be affected. Between the upgrade and that
round the table is as the earlier release left it.

**Rejected.** Preparing manifests that suit both types before the widening: no lower bound is safe for a negative decimal at both 9 and 38 digits.

**Tests.** `WidenedBoundsTest`, whose first case was expected to fail before; `test_filters_on_columns_widened_after_a_merge` and the
model tests, on a receipt taken straight after the widening. Both scripts now say right. On a table that the last release wrote, `amount > 5`
went from 0 rows of 5 to all, with no commit.

**Cost.** A widening takes as long as writing the table's manifests, 18 s for 350 MB on a busy machine, and the table's checkpoints wait. One pass over the manifests of each
inherited table with decimals. Up to 40 bytes a file for each decimal past the 100th field: see [what that did](decimal-bounds-swell-manifests.md).

**Still open.** Polars fails with a `SchemaError` on a file that has the decimal's narrower type, until maintenance has rewritten it. The second script excuses that error, and a model
that ran every script again noticed that the known issues had left it out. No row is wrong. Only rewriting the whole table inside the widening would close it, which was
[rejected for N32](n32-pyiceberg-not-equal.md). `OutdatedFilesTest` has it as expected to fail.
