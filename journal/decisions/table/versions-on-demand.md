# Versions on demand

*Why does a background merge get no Iceberg version, and what made that safe as the default?*

## The problem

At the reference load, versions were 165 PUTs a second, or $2.97 of $8.27 an hour, and nobody read most of them.
[Lazy publishing](lazy-publishing.md) had removed that once. It was withdrawn as the default ([K9](../../bugs/table/k9-stored-table-an-hour-old.md)), because with every node down nobody can ask for the version.
It also saved less than it seemed to. Opening a stream was a look-up, and a new owner published every waiting merge. With a fifth of the jobs restarting in each ten minutes, 32 merges a version still cost $5.94.

## What was built

| who | gets the merges by |
| --- | --- |
| the catalog, a `base_only` scan, a checkpoint | as before: they publish first, or fail with a retry signal |
| `table describe`, `GET /v1/tables/T`, a plain `describe_table` | as before: they publish first, but go on after 3 s |
| a writer | nothing. It sends `with_merges: false`, which a node of 0.4 takes too |
| a change to the table | publishing first, so that a widening's rewrite or a new sort order finds the files |
| a retention | publishing at each of its looks |
| `table locations` | `OfflineVersions`, which makes the same commit as a node would, under `offline/` |
| time travel, and programs that list the folder | only the rule `publish-every-merge` |

Three of these were not in the design, and came from reading who else had relied on a version for each merge:

- **Retention** looks only at the base table. Expired rows would have stayed for up to 16 merge ages.
- **`Rests`** took a table whose version had not changed for 20 minutes to be at rest. Every table that a burst had left with raw pages would have had a round of its own, while its merges went on.
- **A new owner** published all that waited, since a period may end while a shard has no owner. That would be 30,000 PUTs for each node that dies. A table's last write is in the state, so a table at rest is now due if a period has ended since then, and any other reaches its count soon.

At first it was the plain `describe_table` that made no version, so that writers of 0.4 would save too. But the history check polls that call's receipt for a ticket, and so may a user's program.

## How many merges

Sixteen, because maintenance wants a round after 10 to 16. So each background version is followed by one round, and a reader after a checkpoint meets no more small files than before.

| merges a version | versions and rounds at 51 merges a second, $ an hour, by arithmetic | merges in a snapshot, for each table |
| --- | --- | --- |
| 1 | 3.31 | 0 |
| 8 | 0.72 | 4 |
| **16** | 0.54 | 8 |
| 32 | 0.31 | 16, and readers meet twice as many small files |

## What waiting merges cost

A shard of 2,500 tables with two streams each, in thread CPU time, the best of 25. Each file's description had 400 bytes, half of them random.

| merges that wait for each table | on the loop | encoding, on a chore's thread | loading | stored |
| --- | --- | --- | --- | --- |
| 0 | 3.5 ms | 12.5 ms | 20 ms | 66 kB |
| 8 | 8.0 ms | 59 ms | 52 ms | 4.6 MB |

The loop's share was then moved to the encoding thread (`SavedMerge.ofAll`). Encoding adds 0.02 cores to the whole reference cluster. A standby loads no snapshot when it takes over, so only a cold start pays the last two columns: about 0.1 s a shard, side by side.
Wide tables or very many would have made this unbounded, and the tables' quota does not count merges. So a shard publishes at once while its waiting descriptions take more than a 32nd of `row-memory`.

The alternative was to keep the descriptions out of the snapshot, in objects of their own. A checkpoint would then need reads that it does not need today, so it was not built.

## The offline version

It lies outside `objects/`, where nodes neither sweep nor commit. The first shard's owner lists that folder once in each `retention`, and files what it finds as trash. Deleting by the folder's time would have been simpler, but would take a version from under its reader as soon as nodes came back from a long outage.
The first run failed, because the lake found a location's key by looking for `objects/`.

## What is left

- A table of several tablets still publishes every merge. Its home cannot know of the others' merges without asking them at each look-up.
- A regular reader waits for one commit after each merge. Remembering who reads would spare it that.
- The simulator's random runs draw the setting, but only scenarios set the rule.
