# Tables reach Glue by a process that keeps no state, and a load stays under 4 MB

## The problem

Athena and Snowflake can ask a REST catalog, but Databricks and BigQuery federate only to a few catalogs, of which Glue is one. An independent model-run test found three things in the way.
Trino refused the name of a registered metadata file. A registered version died after `retention`. And Glue's federation refuses a load of over 5 MB, by its documentation, where ours could reach 14.

## Names

[Level 5](../log/level-5.md#names-of-metadata-files) had settled the form. Trino 483 now reads such a version through `moto`, for a table with a key and for an empty one.
I first tried to test it with Trino's `register_table`. That looks for the file in a folder `metadata`, which our tables do not have, so it cannot register them.

A table gets the new name with its next version, so one that has been idle since 0.4 keeps a name that Trino refuses. Renaming those would cost a commit for every table at the upgrade.

Commands wrote old names for longer than nodes did. A command's lake began at the lowest level, and only `table locations` raised it. So a restore named an empty table's version `v-3`, and so did `accept-loss` for a version
with recovered columns. A restore also copied each other table's name as it was. Now a command that makes versions must say its level, and a restore spells the marks of 0.3 and 0.4 in hex digits, which costs nothing, since it writes the file anew.
The names of 0.1 and 0.2 stay: they say that the files have not been judged, and the new form has no mark for that.

## The size of a load

| option | result |
| --- | --- |
| Shorter snapshots | 30,000 would need 133 bytes each, and a manifest list's location takes nearly that |
| Keep fewer snapshots | Every follower of a busy table would lose history for the sake of Glue |
| Cut only for Glue | Nothing is known to tell its requests from other engines' |
| **Serve the newest segments that fit, and all of them on request** | Chosen. The history then begins with the same `overwrite` as after an expiry, so a follower that is too far behind fails, and misses nothing unawares |

The cost is that a table which commits every second is served with a little over two hours of history, and not seven, unless its reader sets a header.
The metadata file's own snapshots and schemas are always served, so a table with thousands of columns and many schemas could still pass the limit.
The test cuts a history of about 550 commits at smaller limits. On a real node I reached only 3,600 commits, which made a load of 1.7 MB, so the real limit has not been met there.

## `catalog sync`

| option | result |
| --- | --- |
| Nodes update Glue at each commit | Not built. Every node would need Glue's credentials, and a checkpoint would wait for a service with low quotas |
| Compare the entry's position with the table's | Not built. Positions of two timelines cannot be compared, as after a restore |
| **Read the entry, look the table up, and update on the entry's `VersionId`** | Chosen. A look-up gives the newest version, so whatever replaces an unchanged entry is at least as new |

`moto` ignores `VersionId`, so the test puts a door before it that checks it as Glue documents. The test pauses one copy just before its write, and lets another overtake it.

Glue's delete has no condition. If a table is dropped and made again just then, its entry is missing for one round. An entry goes only when the table's shard says that there is no such table, and never because a listing lacks it.
A cluster has no id that a client can see, so two clusters must not share a database.

The command uses AWS's own client, which adds 10 MB to the tarball, but not to the jar that other commands start from.

An existing test runs the examples in every command's help. With mine it tried to reach the real Glue under the test cluster's dummy keys, and failed at DNS. I had not thought of that test.
It now leaves this command out, and the command no longer falls back on AWS when the environment names a store elsewhere.

## What is left

- Nothing has run on Glue itself, nor on Athena, Snowflake, Databricks or BigQuery. Whether the last two read position deletes, or a table with two partition specs, is unknown.
- No test has a withheld version in a round, or thousands of tables.
- A round makes a version for each table that has waiting merges, so it takes back some of what versions on demand save.
