# Level 5: the records that its four features will add

## The problem

Four features will add to one level, and several people build them at once: the flat log, primary keys, versions on demand, and new names for metadata files. They touch the same few records.
This entry settles names, fields and rules beforehand. **None of it is built by this entry.** Whoever builds a part adds it to `docs/format.cddl` and `docs/format.md`, which then have the last word, and corrects this entry if the design changes.

## Rules for every addition

- Mark it `@Since(5)`. A new field is optional, and only in a map. So `append`, `tablet-ref` and the other arrays cannot grow.
- An absent list is read as an empty one, and would be written back as one. Turn an empty list into null in the record's constructor.
- Whatever changes the meaning of stored data needs such a field, even if the change is in a key or in a file. Only the field keeps a node of 0.4 out.
- `apply` never looks at the level. It must give the same state on every node, so the record itself says which rule applies.
- Backup, restore and `accept-loss` build states field by field. The tables below say what each must do with a new field.

| feature | takes these names |
| --- | --- |
| flat log | envelope kind `R` |
| keys | `definition.primary_key`, `tablet.primary_key`, `rules.keep_deletes_millis`, `staged-batch.place`; files `.deletes.parquet` and `.deletes.avro` |
| versions on demand | `rules.publishes_every_merge`, `namespace.publishes_every_merge`; the folder `offline/` |
| names of metadata files | `base.name_form` |

`docs/format.cddl` lists what else level 5 has gained. Among that is `uploaded.in_order`, which keys rely on.

## The flat log

**This section is the first design, and was not built as it stands.** A stream's number lasts for one object, so there is no `batches` or `number` record and no new field.
[The flat log](the-flat-log.md) says why.

The aim is that a replay builds no object for an append, and that the stored bytes also serve as the rows in memory. A prototype of that took 0.8 µs an append on owner and standby together, where today's log takes 22.

An object with stream batches gets the envelope kind `R`, with the same key, checksum and rule for compression as kind `L`. Links, splits and objects without such batches stay `L`, so the code that peeks at a fence does not change. The payload is little-endian:

| bytes | field |
| --- | --- |
| 4 | the length of the head |
| 4 | the count of entries |
| 72 each | the entries |
| | the head: a CBOR `log-object`, with every other record |
| | for each entry in order, its cursor in UTF-8 and then its batch in the native encoding |

| offset | bytes | field of an entry |
| --- | --- | --- |
| 0 | 4 | `stream`: its number |
| 4 | 4 | `rows` |
| 8 | 8 | `token` |
| 16 | 8 | `offset` |
| 24 | 8 | `sequence` |
| 32 | 24 | the digest's `all`, `first_row` and `last_row`; zeros if there are no rows |
| 56 | 4 | `schema_id` |
| 60 | 4 | the batch's length |
| 64 | 4 | the cursor's length, or -1 if there is none |
| 68 | 4 | zero. A reader refuses anything else |

```cddl
batches = {count: int}                                     ; stands for the next so many entries
number = {tablet: tablet-ref, stream: text, number: int}
stream-entry = {..., ? number: int}
```

| record | valid if | effect |
| --- | --- | --- |
| `batches` | always. The counts of an object add up to its entries, or it is corrupt | applies each entry as the `append` with the same fields. An entry whose number is free is refused like one for a missing stream |
| `number` | the stream exists and has no number, and the number is free in the shard | gives it that number until the stream or its tablet goes |

- `batches` keeps one order among entries and other records, on which seals and cuts depend. It also makes the object's version 5.
- Posts, commits and uploaded batches stay CBOR records. They are rare, and have no stream.
- The owner gives out a freed number only after the record that freed it has been applied, and `number` never passes waiting rows in the queue. So an entry cannot meet another stream's number. Its token would not show that, since tokens count within a tablet.
- A split's children keep their streams' numbers. A restore and `accept-loss` drop them, and the next owner gives new ones. Clients never see them.

| option | why not |
| --- | --- |
| Put the number in `open` | Streams that were opened at level 4 may never be opened again |
| Let `apply` count numbers out by itself | A snapshot of level 4 has no counter, so two nodes could number one stream differently |
| The prototype's entries of 32 bytes | They lack the token, the sequence and the digest, which rule R2 needs |
| Entries first, and other records after them | A seal or an `open` that was submitted between two batches would change sides |

## Primary keys

```cddl
definition = {..., ? primary_key: primary-key}
tablet = {..., ? primary_key: primary-key}                 ; a snapshot spells the definition out
primary-key = {
  field_ids: [* int],                                      ; in the key's order
  ? version_field_id: int,                                 ; the highest version stands
  keep_first: bool,                                        ; excludes the other two fields
  ? delete_field_id: int,                                  ; the column `_delete`
}
rules = {..., ? keep_deletes_millis: int}                  ; only in a keyed table. Absent means 7 days
staged-batch = {..., ? place: int}                         ; its place in the job's commit that has reserved it
```

- It is `primary_key` because `key` and `keys` already mean posts' keys and objects' keys. It is in the definition because it never changes. Columns are named by field id, so a rename does not touch it.
- The call that creates a table refuses a key with several tablets, and `TableDefinition.withSchema` refuses a schema that breaks the key. `apply` checks neither again.
- The horizon was to be a field of `base`. It is a property of the Iceberg version instead ([why](../lake/primary-keys.md#where-the-build-left-the-design)).
- **No new log record is needed.** A delete is a row, and keys are resolved when a version is published. `merge` and `file` stay as they are, since merges keep every row. Delete files are committed by the `uploads` of `published`, and become garbage by its `obsolete`.
- Every `uploaded` of a keyed table has `in_order`.
- Backup and restore keep `primary_key`, `place` and the horizon. `accept-loss` keeps the key, and needs no new horizon, since it begins a new timeline.

| Iceberg object | name after the upload's number | contents |
| --- | --- | --- |
| position deletes of one data file | `eN-SUPERSEDED_MARKERS_BYTES`, then `.deletes.parquet` | the two counts are of rows. The `BYTES` before the footer's checksum are one Zstandard frame, with a bitmap of the markers. The other positions that the file lists are of superseded rows |
| their manifest | `mSCHEMA-sOLDEST`, then `.deletes.avro` | Iceberg's delete manifest |

A snapshot's summary gains `tidewater.superseded-records` and `tidewater.marker-records`, both totals, for `CommitChecks` and `verify`. The cache of keys on a node's disk is no part of the format.

## Versions on demand

This was [built as it stands](../table/versions-on-demand.md).

A merge without a version is an existing state: `merged` without `published`. Only the rule is new.

```cddl
rules = {..., ? publishes_every_merge: bool}               ; absent: as the namespace says
namespace = {..., ? publishes_every_merge: bool}           ; absent: false
```

Every shard has every namespace's rules, so the home decides alone. A keyed table publishes at every merge whatever they say. Below level 5 nodes publish as 0.4 does, since a node of 0.4 could not keep the rule, and its `table locations` cannot build a version.

With every node down, `table locations` stores the missing version under `offline/<table's hash>/<time>/`, in the first bucket. Nodes sweep and commit only under `objects/`, so they can take it neither for an orphan nor for a version.
No record names it. It points to data files that maintenance may replace once nodes are back, so the first shard's owner files such folders as trash, for `retention`. That also keeps an erased row's bounds from staying in a manifest there.
Backups leave the folder out, and `verify` does not count it as strays.

Opens that ride on the next write need no record. Nor do zones, if they travel in pings: only a heartbeat's `status` would need `? zone: text`.

## Names of metadata files

Trino refuses a metadata file that was registered in another catalog unless its name is digits, a dash, and then hex digits and dashes, with at most one dotted word. Today's names have marks such as `v-3o`, `legible-` and `r1024-`.

| option | |
| --- | --- |
| Move the marks into the dotted word, as in `…-69ac5bfa.v3o.metadata.json` | Trino read that. But clients make a pinned table name out of the file's name, and PyIceberg splits names at dots. Clients of 0.4 would break |
| Keep the marks only in `base` | Backups and restores judge a version by its key, and so does the catalog for a pinned name |
| **Spell the marks in hex digits** | Chosen. It fits the pattern as it was read in Trino's source, and Trino 483 reads it ([the runs](../readers/other-catalogs.md)) |

The name is `<epoch>-<shard>-<upload>-f5<flags>-<raw bytes>-<suffix>.metadata.json`. A shard's `a` and `b` are hex digits already, and the suffix is today's.
`flags` is one hex digit: 1 for outdated, plus 2 for legible, plus 4 for loose. `raw bytes` is decimal, and 0 if there are none. An earlier name always has a `v`, so the two cannot be confused. Other files keep their names.

```cddl
base = {..., ? name_form: int}                             ; 5 if metadata_key has the new form
```

A node of 0.4 would take a name without marks for one of release 0.1, and the field keeps it from reading that record. A restore may keep an old name, and a table gets the new form with its next version.
