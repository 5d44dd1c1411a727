# Engines are given an empty folder as a table's location

## The problem

Trino's `remove_orphan_files` lists everything under a table's `location`, and deletes what the served metadata does not reach. It needs no commit,
so a read-only catalog does not stop it, and it ignores `gc.enabled=false`. In `test_trino.py` it deleted 36 objects of a table of 30 commits.
History segments, older receipts' versions and staged parts are all of that kind.

## Options

| option | result |
| --- | --- |
| Name those objects in the served metadata | No standard field holds them, and a staged part belongs to no version |
| Move them out of the table's folder | A new layout, which one-table policies and signing would have to follow. Existing objects would stay exposed |
| Only ask for read-only keys | The manual does, but one wrong policy would still cost data |
| Serve `LOCATION/engines` as the location | Chosen. It changes nothing that is stored, and the procedure now deletes nothing |

Only clients on Iceberg's Java library get it. ClickHouse finds files by their path below the location, so it needs the real one.

Trino runs in CI as its own test server, in one JVM. The file's three tests took 32 s together on four busy cores.
