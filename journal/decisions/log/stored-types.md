# Stored records have types of their own

Snapshots and log records held the wire's `TableDefinition`, `BaseTable`, `Merge` and `Generation`, heartbeats held its `NodeStatus`, and all were encoded by a copy of the wire's mapper. Adding a field
to a reply changed the format. Once readers [refuse unknown fields](levels.md), it would also stop the older nodes of a rolling upgrade. And `Manifest.apply` gave wire replies.

| option | |
| --- | --- |
| Make the stored types the ones that core and the lake work with, and give the wire copies | The cleanest, but it touches about 100 files, most of which never store anything |
| Keep the records as they are, and convert inside the mapper | No caller changes, but nothing in a record's declaration shows what is stored |
| **Stored twins in `core.format`, converted where a record is made or applied** | Built. A field that is added to either side does not compile until the conversion says what happens to it |

`Schema` and `TableName` stay shared, since their forms are Iceberg's JSON and plain text. `FormatDocumentTest` fails on any other stored type from outside the package.

An append's record was already its own type, and its outcome is now a constant, so the append path allocates what it did before and a replay one object less for each. A snapshot
would have converted every logged batch on the loop, so that list is a view, and is converted off the loop when it is read. None of this was timed.

`FormatDocumentTest` compares the types with the manual, but both can be changed together. `StoredNamesTest` therefore holds the 289 released fields and kinds, and the keys, as data.
