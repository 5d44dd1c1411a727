# N312, N351, N352: After a loss that cut into a table's restore, jobs doubled or skipped their rows

**Found by** an independent model-run test of the fixes of backup and restore.

**How it showed.** `accept-loss` stopped no stream, so a job of 150 rows ended with 250 or 50.

**Cause.** A restore logs the rows at the home and the offsets at each tablet, and mismatches were found only by generations.

**A first fix that failed** compared the tablets' marks, once in `accept-loss` and again in `restore`, with other cases in each. A second test found what that missed:
`restore --yes` with the home cut, a tablet in the home's own shard (N351), a tablet whose creation was lost too (N352), and all of level 3.

**Fix.** `TornRestore` is one rule for both commands, and asks for proof. Offsets are trusted only if the home shows that it has the rows, and the tablet's log is whole or shows that it outlasted the restore.
At level 4 that proof is the cleared mark, and the restore's cursor now says that there was one. At level 3 it is a later writer. A home that lacks the rows keeps a stopped `restore-` transaction, by which a killed `accept-loss` knows the table again.
A whole restore names each half-restored table. It asks for no `--yes` for one, since a habit of giving that would hide true losses.

**Test.** `TornRestoreTest` cuts both logs at every pair of positions, at both levels, for `restore`, `accept-loss` and a killed `accept-loss`. Seven of its twelve cases failed before.

**Cost.** For a table that was restored at level 3, any later loss in a tablet's shard stops that tablet's streams, unless a writer has used it since.

**Left.** Nothing shows the tear if the `restore-` transaction was deleted and a tablet then loses its creation. At level 3, the same goes for a home that loses the transaction's opening, if the other tablets have only keys of posts and have taken rows since.
`TornRestoreTest` has both as expected failures.
