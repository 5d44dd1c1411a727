# A folder for each table, in any bucket

*Where do a table's files lie?*

## The problem

A table's files lay under the shard and epoch that committed them, in that shard's bucket. That made orphans cheap to find, and
cost three things. ClickHouse could not open a table, since it looks for files under the `location`. No policy could grant one
table. And a burst could use only as many buckets as the cluster had first shards, fixed for ever.

## Keys

`objects/tables/<hash>-<bucket>/<epoch>-<shard>-<upload>-<name>`

- It still starts with `objects/` and has three parts after it, because released clients make a pinned name from just that.
- The hash is of the name and the id. A client chooses the id, so with the id alone it could share another table's folder, and
  then delete it by a drop.
- The key says which bucket it is in, so a reader needs no map.
- The epoch comes first because ClickHouse takes the digits before the first hyphen for the version.

## Which bucket

| option | outcome |
| --- | --- |
| Fixed when the table is created | An added bucket takes nothing of the next burst, which is made of old tables |
| Stored in the table, and changed by a record | 30,000 records, and a message to every tablet, for each added bucket |
| **A consistent hash of the table over the buckets in use** | Built. Nothing is stored, and nodes need not agree |

The price is that a table which moves has files in two buckets, and ClickHouse reads only one: version 26.7 read new tables, and gave a 404 for moved ones. Copying them would cost as much as
the tables are large.

Logs stay in the cluster's first buckets. Moving a log would need a fence in two buckets at once, and one bucket has room for the
logs of about 250 shards. A split's upper child now takes the next bucket, in clusters that began in format 2.

## Orphans

The ledger is unchanged, so what is an orphan is still known from its key (R12). The question is where to look.

| option | cost | outcome |
| --- | --- | --- |
| Log each upload before it starts | a third trip to the store in every checkpoint | Used only for creating a table, which has no tablet to be found by |
| List the tablets that had sealed generations | a few listings | **Leaks.** A checkpoint's files go up beside its seal, which may never be logged. The model catches it |
| List all of `objects/tables/` | grows with every file ever kept | |
| **List the folder of each of the shard's tablets,** from the epoch's first uncommitted number | a listing a table, twice: $0.025 for a move of 2,500 tables | Built. Four at a time |

The lead that we began with was to list only tablets with unmerged rows. Under load that is all of them, and it misses an upload
that was given up earlier in the epoch.

Modelling it first (`proof/model/orphans.pml`) fixed three more rules, each of which leaks if it is broken: both children of a
split take the ledger, every bucket that a table has had is listed, and a dropped table's folders go whole. The last also frees
a table too damaged to list its own files, which used to stay for ever.

Not built: an owner that hands a shard over knows exactly what it left, and could say so, which would save the listings for
planned moves.
