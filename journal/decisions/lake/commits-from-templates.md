# A commit is filled in from its parent's file

*How does a commit make Iceberg's three files cheaply, with still only one writer?*

## The problem

A burst is short of cores, and a checkpoint's Iceberg metadata took 540 µs of its 6.5 ms. Copying the 9 kB and summing them takes about 2.
In a warm loop the same commit took 52 µs. So nine tenths of the cost was fetching code that other threads had pushed out of the core's caches, and the aim became to run through less code.

A profile of one node showed where it went, in µs a checkpoint. The node had 400 tables, each checkpointed every 4 s, and shared four cores with its store and its load.

| line | before | after |
| --- | --- | --- |
| parsing the parent's file | 95 | about 25 |
| writing the new file | 72 | 24 |
| reading that back, as a check | 82 | 26 |
| telling from names whether manifests are stale | 57 | 11 |
| the manifest | 80 | 50 |
| the manifest list | 31 | 20 |
| packing and unpacking the cached version | 0 | 123 |
| **the commit threads in all** | **660** | **456** |

Those tables had 7 to 15 commits behind them. The packing is for [old tables](old-tables.md), and a new table pays none of it.

## What was built

- **The parent's file is the template.** `MetadataSplitter` cuts it into parts by searching for the names between them. Schemas, specs and summaries stay text, behind `List` and `Map`, until somebody looks inside.
  `MetadataWriter` copies such text and encodes the rest. Every metadata file goes through it. A file with any other layout falls back to Jackson.
- **The read-back check stays.** It parses in full whenever a schema or a spec is new, and otherwise splits the file again. An existing test showed that a property's name could then pass the parser's limit unseen, so that is now checked by its length.
- **Tables of one shape share their blank parent** (`BlankVersions`). That serves a table's creation, and its first commit on a new owner.
- **An Avro file's header is encoded once** for each schema.
- **Names are read without regular expressions** (`NameMarks`), and loops took the place of streams on this path.

`MetadataTemplateTest` takes a table through about 70 versions and five kinds of change. Each file must equal Jackson's, byte for byte, and what Iceberg's library writes after reading it, field by field.

## Gains

| measure | before | after |
| --- | --- | --- |
| commit threads in a burst of `dense --deployed`, on a quiet machine, µs a checkpoint | 540, in an earlier profile on another machine | 164; 143 |
| a first commit in a warm loop, µs | 52; 52; 67 | 24; 24; 26, and up to 40 in other runs |
| its garbage, kB | 100 | 56 |
| creating a table in a warm loop, µs | 32 | 8 |

The warm loops ran side by side on one crowded machine. `LakeBenchmark commits` and `versions` repeat them.
The blank parents came after the burst's figures, and do not touch a table that its creator still owns. The other changes landed together, so only the profile above tells them apart.

## Options that were not taken

| option | why not |
| --- | --- |
| keep the parsed `Metadata` in the cache | It takes several times the heap of the text, and a survivor's cache was already nearly full |
| a separate fast writer for plain appends, with holes for the numbers | It would be a second writer, with its own idea of what a summary, a purge or a withheld snapshot is. It might have saved 60 µs more |
| write a manifest's entry straight from the bytes in the log | The rules for which bounds a reader may see (`ListedStatistics`) would be written twice, for about 25 µs |
| build the version on the protocol's loop, to save a hop | The loop is one thread, and a wide table's commit would hold up every append |

What is left is flat: in the warm loop no line has over 6%. It is still about 70 times the floor in a burst, and 4% of a checkpoint.
