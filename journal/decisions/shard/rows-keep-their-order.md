# Rows keep their order until they are published

*What must a tablet guarantee before tables can have keys?*

## The problem

In a keyed table the last row in the log stands, so merges must list rows in the log's order. A script that numbered its rows and read them back found four places that lost it.
A large batch passed logged rows, rows were grouped by partition, they were grouped by schema, and a pass listed its pieces as they ended.
Reading the code showed a fifth: a piece that spanned generations put all their packs before all their logged rows.

## What was built

No table has a key yet, and a switch that nothing can turn on would be untested code. So the order is kept for every table, within each partition, in ways that cost other tables nothing.
A keyed table then only has to write its packs and merges unpartitioned. Grouping by partition stays, since that is what partitioning is for, and the script's case for it therefore still fails.

| for a large batch behind logged rows | verdict |
| --- | --- |
| Submit a `seal` before it | Seals pass the rows that wait for the log, so it would not stay in place |
| Keep packs and logged rows interleaved in one generation | Changes snapshots, the packer, scans and backups, all for a layout that the flat log will replace |
| Have the record seal, as any seal does | A stream whose batches are about 1 MiB could merge every second, where it merges every 16 MiB |
| **Have the record seal, and let that seal start no merge** | Chosen |

`Generations` remembers which seals were asked for. That is a hint and is not stored, so a new owner may merge such a generation early, once. The seal itself changes generation numbers, which nodes of 0.4 would not follow, so the record says `in_order`, and only from level 5.

Rows of two schemas share a file only if the schemas take turns within a piece. After an ordinary change of columns one follows the other, and the pages are still copied.
With old and new writers side by side, the older rows are decoded and encoded again. That was not timed.

## Left for keys

A backup's packs and a restore's repacking were not checked for order. Below level 5 a large batch still passes logged rows, so a keyed table needs that level.
