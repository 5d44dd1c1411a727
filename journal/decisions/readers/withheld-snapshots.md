# Snapshots that PyIceberg would misread cannot be opened

## The problem

In time travel, PyIceberg looks a filter's names up in the table's present schema. If `colour` has since been renamed, and another column has
taken the name, it tests the wrong column. 0.4 served such a snapshot with a schema that no file fits. But PyIceberg first skips files by
their statistics, and if it skipped them all, `count()` gave 0 without ever trying that schema. A reader that opened a `metadata_location` had no guard at all.

## Options

| option | result |
| --- | --- |
| Cut PyIceberg's history where a name passes on, as expiry does | Built, and failed its test: `count()` gives 0, with no error, for a snapshot id that it cannot find |
| Move unsafe snapshots of a metadata file into a field of our own | Built, and dropped for the same reason |
| Give every snapshot of an older schema the unfit schema | Not built. It would end time travel across an added column, where PyIceberg now answers as on any Iceberg table, and it leaves `count()` as it was |
| Put an unknown scheme before the snapshot's manifest list | Chosen. Every kind of scan opens that list first, and the error quotes the scheme, which says what to do |

The catalog does this for PyIceberg alone, and only where a name has passed on. Snapshots from the middle of a rewrite keep the unfit schema, since
followers must still read their manifests. A metadata file cannot know its reader, so from level 5 it withholds both kinds from everybody. Parsing a
snapshot removes the scheme, so no other code of ours sees it.

## What is left

Release 0.3 did not mark the snapshots that it committed during a rewrite. Refusing every unmarked snapshot of a table that was ever widened would
also refuse 0.4's sound ones. Those of 0.3 expire 7 hours after the table's next append, so this is an upgrade note.
