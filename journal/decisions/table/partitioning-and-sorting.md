# Changing a table's partitioning, and sorting its files

## The problem

A partitioning was fixed for ever, and rows lay in the order in which they came. In an independent model-run trial, a query for one airport
cost eight times what it does on sorted files.

## Partitioning

Every block and file names the spec that made it, so a pack that was labelled by day is never listed by hour.

| question | chosen | rejected, and why |
| --- | --- | --- |
| How do tablets hear of it? | It comes with a copy of the schema, and travels as that does | A counter of its own: propagation, `accept-loss` and backup each compare tablets by their schemas, and all would need a second comparison |
| Its id | That schema's id plus one | Counting from 2. A restore that falls back on an older metadata file could then not tell where a spec begins |
| Which spec do rows get? | The tablet's newest, when it packs or merges them | That of the writer's schema, which needs no new label. But a writer stays open for weeks |
| Older files | They stay, as in Iceberg | Writing them again: one large file can fall into thousands of partitions, and the one path that rewrites files keeps to one |
| A former partition column | It cannot be dropped | Trino 434 failed on such a table, in a trial with Iceberg's own writer |

## Sorting

Only maintenance sorts, since a checkpoint copies pages. It sorts whatever it rewrites, and takes an unsorted file for one to write again,
though no reader waits for that.

Decoded, a round's 64 MiB can take ten times as much. Sorting each window of decoded rows by itself was rejected: a query would read a row group of every window.
Making each window a file was too, since those would be small, and be joined again for ever. So windows of 16 MiB are sorted, kept as compressed runs,
and merged. That encodes each row twice. A row's stamp goes through it all as one more column.

Four million rows of nine columns and 300 airports, with one node, the store and the client on three shared cores. Each figure is the median of seven, from one run.

| | before | after |
| --- | --- | --- |
| one airport, Tidewater's scan | 428 ms | 43 ms |
| one airport, PyIceberg | 233 ms | 26 ms |
| every row, in the Python client | 267 ms | **589 ms** |
| the last 1,000 rows by `since`, when they were sorted into a file of older ones | 19 ms | **245 ms** |
| 1,000 rows that came after the sort | | 15 ms |
| size | 75 MB | 72 MB |

Sorting the table took 15 s. Its files hold 32 row groups each, which is the likely cause of the slower full read. Other counts were not tried.

A read since a position decodes the files that have rows from both sides of it, and a round reads at most 64 MiB to make one. A job that reads its own
receipt meets none unless others commit between its checkpoints. Joining only files that are adjacent in time was not built.

**A bug on the way.** A manifest's name says whether all its files are sorted. The first version worked that out before the entries had been read,
so no manifest ever had the mark, and rounds followed each other for ever. `SortingTest` hung on it.
