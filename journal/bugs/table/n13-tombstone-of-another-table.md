# N13: dropping a table broke every other table with its id

**Found by** an independent model-run test of limits and access.

**How it showed.** After a table was dropped, another with the same id never got a new column in its tablets other than the
first, or never got those tablets. Writers got `has no schema 1` for good, or an append was acknowledged and every scan
failed with `no_such_table`.

**Cause.** A tombstone holds only an id. An `install` record that met one did nothing, and its call was answered `done`.

**Fix.** A shard that lacks a tablet and has a tombstone with its id, or whose tablet lacks a schema, asks the table's home. If
that table exists, it logs a `reinstall` record, which no tombstone stops. It asks after an installation that did nothing, and
before any call for such a tablet, so a table that was already hit is mended when it is next used. A removal that arrives
meanwhile cancels the question. An installation that leaves no tablet for any other reason now fails.

**Not chosen.** Keying tombstones by name and id changes what stored records mean: a log would replay differently from how its
owner applied it, and an older node beside a newer one would silently drop a tablet with its rows. Stored tombstones also
have no names, so it would not mend a table that was hit.

**Tests.** Two cases of `SharedIdTest`, which failed with the two errors above.
The script that showed it now ends right.

**Cost.** A new kind of log record, written only for a table that shares its id with a dropped one. A node of the previous
release cannot read a log that holds one, so none is written while such a node may be running, and the table is `unavailable` until then
(`ReinstallerTest`). `proof/fixtures/records` has one as stored. A call for another tablet of a dropped table asks the home before it is refused.
A home whose own shard has the tombstone still refuses to create a table with that id, and now says why.

**The same mistake in `accept-loss`.** After a home lost its end, a missing tablet beside a tombstone was taken for a drop that the home had lost, and the
table was dropped. It now counts only if the tablet had published rows, and so had existed. Otherwise the table stays (`MendingTest`).
