# N101: widening a column dropped whole files of a table that 0.1 wrote

**Found by** an independent model-run test of tables.

**How it showed.** A table of 0.1 was bucketed by a decimal. After that column was widened, scans gave 195 of 400 rows, and only `verify` complained.

**Cause.** `Relister` divided a manifest's files into disputed ones and the rest, and wrote the disputed ones only if the manifest's name said that there might be some.
A wider decimal disputes more buckets, so a manifest that had been judged once had some again. A delete before the table's first round also gave an old manifest a new name.
Nothing compared what a commit claimed with what its manifests held.

**Fix.**

- Both halves are always written.
- A removal lists stale manifests again before it sifts, which also ends [N161](n161-delete-in-a-null-partition.md).
- Whether 0.1 may have wrapped a partition round goes by the table's first partitioning, and no longer by its present one.
- [Every commit is checked](../../decisions/lake/checking-commits.md).

**Tests.** Three new cases of `FirstReleaseTest`, and `CommitCheckTest`, failed before the fix.

**Left.** A table that was struck does not get its rows back by itself. Its totals stay wrong on purpose, so that `verify` goes on saying so. The files were
never named as replaced, so they stay in the bucket, and the changelog says how to load them.

**Cost.** A widening parses each manifest once more.

`verify` used to list no strays once it had found any fault, which hid exactly these files. It now lists them when the only faults are totals that do not add up.
