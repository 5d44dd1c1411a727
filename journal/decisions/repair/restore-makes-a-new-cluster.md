# A restore makes a new cluster

## The problem

Restoring in place put old objects under names that paused nodes still knew. Each guard left another hole: a woken node's deletion, its offer to a table's home, its drop, its
child's snapshot. An independent model-run test destroyed acknowledged rows with one overlooked node, after `accept-loss --restored` and `verify` had both passed.

A new identity under the old prefix would not do, since it stops no request that is already on its way. So a restore needs a prefix that was never used, and costs a full copy.
An emptied prefix looks new. A backup therefore records the cluster's URLs and those of the clusters that it was restored from, and a restore refuses them all.

## What is written

- **Keys have epoch 0.** The old keys name epochs that the new cluster will reach, and its ledger would sweep them as orphans. No owner has epoch 0.
- **Names follow from the first run and the source's key,** so a later run skips what a killed one stored. What was stored in vain becomes the first shard's garbage. A restore that deleted it itself could have that deletion land under a later run.
- **A run's snapshots lie at its number.** With one fixed position, a killed run's late snapshot could replace that of a run which read a newer backup.
- **`stripe` keeps nodes out.** A node takes it with put-if-absent before anything else, in every release. A missing `cluster` would not do: a node that finds an empty prefix makes a cluster there.
- **Packs are cut again for each new shard,** since a pack is deleted by the one shard that owns it. That also lets the count of buckets change, and turns splits into equal shards.
- **Every generation is sealed,** so stock readers have all rows soon after the nodes start.

## The base table

Manifests are edited as Avro, and not written again by the lake's writer, so their statistics, specs and names stay those by which maintenance judges old formats.

The copy has one snapshot. Keeping the last snapshot as it was would begin the history with an append of a few files, and a new follower would miss the rest in silence. So it is a
parentless `append` of every file, with the sequence numbers that the entries had inherited written out. Copying the history would multiply the work by the count of commits in seven hours, for readers that must start afresh anyway, as the table's UUID is new.

## A source that has lost something

With two buckets and one wound back, about half of the tables have their home in one instant and their folder in the other. Leaving those out would lose whole tables for want of their
last commits. So a table whose version is missing falls back on the newest whole one in its folders, and its tablets are fitted to that. Streams whose offsets may not match are stopped, as after `accept-loss`.

A restore with losses stays unfinished without `--yes`. It destroys nothing either way, but the usual cause is a copy that stopped half way, and that should be mended and not served.

A snapshot of an undone history that lands in a wound-back bucket is believed, since nothing tells it from a true one. The restore then reports what that state lacks, and an older state's unmerged rows are not looked for. The backup that was put back is the better source.
