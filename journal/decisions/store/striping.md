Superseded by [table-folders.md](../table/table-folders.md), for tables' files.

# Striping over buckets

*Which bucket does a key go to?*

## The problem

A checkpoint is four PUTs, and a bucket that S3 has not yet partitioned takes 3,500 a second. A burst of 20,000 would
spend 23 s on that alone.

| a key's bucket follows from | against |
| --- | --- |
| a hash of the key | every listing asks every bucket, and a takeover lists three times; one bucket down stops every shard |
| a map stored in the cluster | buckets could be added, but every reader of the store needs the map, and changing it needs a protocol |
| **the number of the first shard that it descends from** | no more buckets than first shards, and the list is fixed |

With the last, a shard's log, snapshots and packs share a bucket, so a listing is one request with that bucket's
consistency, and a split moves nothing. Iceberg names files by full URL, so stock readers open a table whose tablets lie
in several buckets. Each bucket records its place in the list, because a node given another order would see empty logs.

## What had to change

A node had one throttle window for all its uploads, so one bucket's 503s slowed the others. Each bucket now has its own.

## What it costs

Twelve first shards mean twelve buckets at most, and an even spread only over 1, 2, 3, 4, 6 or 12. That is the first
wall at a hundred times the load: see [Scaling](../../../docs/scaling.md). A node can also lose one bucket and keep the others,
which [took two fixes](losing-a-bucket.md).
