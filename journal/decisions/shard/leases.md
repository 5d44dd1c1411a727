# A shard and its node share nothing mutable

## The problem

Every shard was handed the node's budgets, and the budgets kept a list of the shards. For each append, `Backlog` summed the
log queue and the manifest of every shard on the node, twice. Placement, the standby and the row checker read live manifests too.
That works only while everything runs on one thread, and none of the budgets could be replaced without editing the shard. The
package graph showed it as cycles, and the log imported the manifest, so it could not carry any other state.

## What was chosen

- **The shard reports, and the pools keep totals.** `core.lease` has six small interfaces, and `core.pool` implements them. Neither the
  shard nor the pool may import the other. The log tells its shard when an object has been applied and when its queue changes, and the
  manifest says which tablets the object changed. Admitting an append now reads two totals, unless memory is short.
- **The node calls `Shard` and nothing inside it.** A replayed manifest passes through the node to the shard's constructor, untouched.
- **The log works on a `LogState`.** Records and snapshots are still the shard's own types, so a log of another kind must widen those two.
- `ShardContext` gave its timers to `Chores`, and its error log to `Failures`.

## What was weighed and not built

| option | why not |
| --- | --- |
| Let a pool call back into each shard for its figures | It is the old design behind an interface: the cost of an append still grows with the shards |
| Give the worker pool a fixed description of each job | A queued pass grows as more is sealed, and the pool must charge what it holds when it starts. So the pool still calls the job |
| One status record for all that placement asks of a shard | Reading the load ages it, so reading it more often changes the figures. Separate calls kept every simulated history the same |
| Report every tablet's bytes to the pool | Only a table with several tablets can have rows in other shards, so only those are reported |

Leases are still plain calls on one loop. Several loops would need the pools to be thread-safe, or the calls to become messages.

## How it was checked

The simulator gives a digest of each run's whole history. Seeds 1 to 200 had the same digests before and after the leases. Speed was not measured
for this change alone. One thing did change: the schemas of a dropped or moved tablet are now forgotten at once, where they used to linger until the
cache had doubled.
