# N25: a receipt let an admin of any namespace read another namespace's rows

**Found by** an independent model-run test of limits and access.

**How it showed.** An admin of `sandbox` created a table with the id in somebody else's receipt, and scanned
`sandbox.copy@PIN`. The answer was the other table's schema and rows.

**Cause.** `PinnedVersions.fetch` took a metadata file for the table's own if its `table-uuid` was the table's id. The
sender chooses both the file and the id.

**Fix.** The file must lie in the table's own folders, which are named by a hash of its name and id. That is checked before
the file is read. Format 1 put files in no folder, so such a version is served only if the table's present version still
reaches its manifest list, or, if it has no rows, only if its schemas are the table's own. Loads, `HEAD`, scans and resumed
scans all pass this one place.

**Other uses of an id.** Tombstones were the other fault ([N13](../table/n13-tombstone-of-another-table.md)). Calls, the row checker's
cache, stream handles and folders all use the name with the id. A client compares a receipt's id with its ticket's, but it
asked for that receipt by name and id.

**Tests.** `SharedIdTest.aReceiptOpensNoTableButItsOwn` got 200 before the fix. `OldReceiptTest` covers format 1.
The script that showed it now ends right.

**Cost.** A pinned read of a format 1 version that is no longer current lists the table's manifests. Such a receipt ends
when its snapshot leaves the table's history, which can be before its files are deleted.
