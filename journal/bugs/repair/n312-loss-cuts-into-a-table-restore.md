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

**A deleted transaction.** Nothing showed the tear if the `restore-` transaction was deleted and a tablet then lost its creation. Now the last such transaction of a table of several tablets cannot be deleted.
Stopping the streams of every tablet that loses its creation was rejected, since most tables were never restored.
`test_no_user_makes_or_removes_the_sign_of_a_restore` failed before. A node of 0.3 still allows the deletion, so that expected failure stays, at level 3.

**A table of posts.** At level 3, nothing showed a home's loss of the transaction's opening, if the other tablets had only keys of posts and had taken rows since. A repeated post was then called stored, though its rows were gone.
Now a restore that cannot mark its table gives each such tablet one more key, whose hash is zero and which expires with the others. Nodes of 0.3 keep it like any key. `test_restored_keys_are_doubted_if_a_home_that_had_no_mark_loses_their_rows` failed before.

**Left, and no fix is possible.** The command of 0.3 leaves no such key, and a node of 0.3 lets the transaction be deleted. What remains of either after the loss is just what an ordinary table leaves,
so a repair could only stop the writers of every young table. `TornRestoreTest` has both as expected failures.
