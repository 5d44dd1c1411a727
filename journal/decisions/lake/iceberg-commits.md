# Commits built in memory

*Why are commits built in memory?*

## The problem

A checkpoint waits for one Iceberg commit, and a burst has 2,000. A stock commit makes nine store calls in sequence.
The protocol also needs more of a commit than Iceberg offers:

- It may be built and never published, so it must have no effects.
- It must say exactly which keys it makes obsolete, since nothing else ever finds them.
- It takes its time as an argument, and that time may run backwards when a table changes owner.

## Options

| Option | Outcome |
| --- | --- |
| `newFastAppend` over a buffering `FileIO` | 0.38 ms at 20 snapshots in an earlier prototype. Not built: it reads the wall clock, its expiry reads manifests to find what to delete, and its parsed metadata takes 43 KiB a table |
| Own metadata record, Iceberg's manifest writer, Avro's file writer | Built first |
| **The same, with each Avro schema derived and printed once** | Kept |

The second looked finished at 0.19 ms in a loop. **The loop was the wrong benchmark.** Run between merges, as in a
burst, the same code took 0.75 ms, and 1.9 ms in a fresh JVM. The likely causes are that encoding empties the processor's
caches, and that 2,000 calls are too few to compile that much library code. A profile put 41% of it in writing a manifest of one entry.
That writer converts the entry's schema to Avro, builds a tree of value writers and prints two schemas as JSON, for
every file. We now keep those per table shape, and write Avro's container header ourselves; the rows still go through
Iceberg's value writers.

| Thread CPU | Iceberg's manifest writer | Schemas kept |
| --- | --- | --- |
| One commit, in a loop | 188 µs | 55 µs |
| 2,000 commits between merges, warm | 1.4 to 1.6 s | 0.7 to 0.8 s |
| The same in a fresh JVM | 3.8 s | 2.2 s |

## Exact obsolete keys without reading

Expiry has since moved to maintenance: see [history-by-time.md](../table/history-by-time.md).

History is a line. When the oldest snapshot expires, what goes with it is its manifest list and whatever its child
replaced. An append replaces nothing, and a rewrite knows what it replaces, so it writes those keys into its own
summary, where a new owner finds them in the metadata that it reads anyway.

Two other ways were rejected. Going by the manifests' `DELETED` entries would cost a read at expiry. Expiring all older
snapshots at each rewrite needs no record, but a rewrite follows a commit by seconds, so it would take away the
snapshot that a checkpoint had just returned.

For the same reason a snapshot's age runs from when it was replaced, not from when it was made: a quiet table's receipt
can name a snapshot that is days old.

The metadata log is empty. A replaced metadata file is deleted an hour later even if no commit follows, so any entry
would come to name a missing file.

The test drives random appends, schema changes, overlapping rewrites, changes of owner and clock jumps, and deletes
obsolete keys at once. After each step the store's keys must equal both `keysOf` and a walk of every snapshot by stock Iceberg.

## The cache

It is keyed by metadata key, whose contents never change, so an unpublished version does no harm. It holds the JSON
as bytes and the manifest list parsed, about 9 kB a table. A size bound is not enough: superseded parents, and versions
that a scan read once, would fill it and compete with quiet tables' current versions. Those expire after a minute.

## Checksums in names

Neither JSON nor uncompressed Avro has a checksum, and Iceberg has no field for one. But whoever refers to a file holds
its name, so the CRC goes there. It costs stock readers nothing, and two attempts under one prefix cannot collide.
