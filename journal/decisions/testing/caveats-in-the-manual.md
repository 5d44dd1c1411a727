# The manual's caveats about readers, leaks and side effects

A model-run reading of 0.3.0's manual listed X44 to X48, X52 and X53. Each part was fixed, or is weighed here.

| id | caveat | what became of it |
| --- | --- | --- |
| X44 | Readers got older files after 5 s, and older snapshots keep them | Fixed: [the version is withheld](../readers/withholding-versions.md), and [time travel fails](../readers/refusing-time-travel.md). What is left is in [K114](../../bugs/readers/k114-a-timer-decided.md) |
| X45 | Stock readers' own wrong rows | The catalog never sees a filter, and these readers get the files' values right and then test them wrongly. The only lever is to turn a reader away from every table that has a null or a float. A Spark stream keeps the schema that it began with, and asks for nothing that would show that |
| X46 | Signatures outlive a token | The store checks them and cannot be told. See [K120](../../bugs/server/k120-signatures-outlive-a-token.md) |
| X47 | Filters stayed in logs and properties | Fixed earlier: logs have no values, and a purge takes the filter |
| X47 | Copies in backups, old versions and stopped nodes' disks | No running node can reach them. A stopped node's cache is emptied when it starts |
| X47 | Copies in snapshots, uncommitted parts and damaged files | Other promises need them: receipts and followers their snapshots, and a job its part. A damaged file cannot be rewritten without losing its other columns. The first two end by a setting |
| X48 | No tokens on loopback, and no TLS unless given | 0.3.0's documented commands start nodes so, and must keep working. Any other address already needs tokens |
| X48 | A key for the bucket reads every table | The store decides that. Each table has a folder, for a policy of its own |
| X48 | Any token sees routes and status | A client needs the routes to send a call. Text that could name a table already needs `*` |
| X48 | `AWS_ENDPOINT_URL` sends other programs' tokens to the store | Those programs read the variable themselves. Tidewater's own sign-in ignores it |
| X52 | A follower is not told of deletes | It asks only for new rows, and telling it would mean keeping the rows that were to be erased |
| X52 | An incremental scan counts a replaced day twice | Our own scan and Spark's stream fail there. Iceberg's incremental scan skips every snapshot but an `append` in silence, so no kind of snapshot makes it fail, and an `overwrite` would lose the new rows instead |
| X53 | A refused post or a failed batch leaves its column | Columns must exist before rows are stored in them, and another writer may use one at once, so taking it back could drop acknowledged values. For the race see [K148](../../bugs/server/racing-posts-add-columns.md) |
| X53 | A late open over HTTP fences a newer writer | Its bytes are those of a new open, which must fence. With `replaces` or `epoch` they differ, and it is refused |
