# Every commit is checked before it is published

*What keeps a defect in a writer of manifests from losing rows?*

[N101](../../bugs/lake/n101-widening-dropped-files.md) and [N102](../../bugs/lake/n102-large-replacement.md) each published a version that `verify` would have refused.
So `CommitChecks` now tests whatever `verify` can without a read:

- The manifests' rows and files change by what the summary claims. A manifest counts its entries as they are written, and a summary is made from the change's inputs, so the two are independent.
- Only an append raises the rows, and only a delete lowers them.
- No manifest is listed twice, or is both kept and marked to be deleted.
- The metadata parses, and gains no string that Jackson's default limit would refuse. A restore's copy has this check too.

It compares changes and not totals, or a table that is already damaged could never commit again. For the same reason it bounds new strings, and not the whole file.

It does not see a writer that swaps one file for another of as many rows. That would take a read of every new manifest.

A failed check stops that table's change with `internal`. The cost is a pass over the manifest list for each snapshot, and one more parse for each commit. It was not measured.

`CommitCheckTest` makes each kind of change leave files out, and requires a refusal. `DrawnUpgradesTest` audits a table like those of 0.1 after each of its drawn changes.
`FixtureTest` changes every release's sample tables in a drawn order. Those two were written after the fixes.
