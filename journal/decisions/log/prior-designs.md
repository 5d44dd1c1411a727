# What earlier designs teach about retries, abandonment and fences

*What did Lance and SlateDB learn about retries and fences?*

The problem: a checkpoint must be safe to repeat and to walk away from, and a node that was paused for a week must do
no harm when it wakes. Lance and SlateDB both run a log on an object store with put-if-absent as the only coordination,
and both have published the places where that went wrong. This is a reading of their sources. Nothing here was measured.

## Lance's MemWAL

Read: `docs/src/format/table/mem_wal.md` in lance-format/lance at 1b05cae, from "SSTable Compaction" to "Garbage
Collector", and the description of [lance#6699](https://github.com/lance-format/lance/pull/6699).

Each table has its own shards. A shard has a log of numbered entries, a chain of manifest versions, and flushed
generations. Three separate conditional writes carry three decisions:

| decision | where it is made | what stops a repeat or a stale writer |
| --- | --- | --- |
| who owns the shard | a manifest version with a higher `writer_epoch` | two claimants race for one version number |
| a batch is durable | the next log entry | the old writer collides with a newer entry or a sentinel, then rereads the manifest |
| a generation is merged | a base-table commit | the same commit moves `compacted_sstables[shard]` |

The third row is what makes merging idempotent. The progress mark and the rows move in one commit, and generations go
in ascending order. A compactor that loses a race rereads the mark and skips whatever it has passed. Nobody needs to
know whether an earlier attempt finished, because the mark says so.

The cost of three objects is the gaps between them. Raising the epoch does not by itself stop the old writer's next
log entry, hence the sentinel. As specified, the base-table commit is conditional on the table's version and not on the
shard's epoch, so it gives "at most once" but not "never after the claim is lost". The specification also warns that
deleting log entries weakens the fence, and #6699 leaves that to whoever writes a collector.

## LanceDB's checkpoint loop

Read: `rust/lancedb/src/table/checkpoint.rs` in lancedb/lancedb at 06d7f82, and the first part of
[lancedb#3736](https://github.com/lancedb/lancedb/pull/3736).

The loop runs in the client: flush once, note each shard's newest generation, then trigger and poll until none at or
below those numbers is left. The pull request gives the reason for keeping it off the server, where it would need a
background task, a single-flight marker that can leak, and an answer for each way that a client can disappear.

- It is **safe to abandon** because every request is something the server might have done unasked.
- It is **idempotent** because flushing an empty buffer does nothing, and completion is read from durable numbers.
- It **ends under load** because the target is fixed at the start.

Four of its choices do not suit 2,000 checkpoints that must end in 2 s:

| there | consequence | in Tidewater |
| --- | --- | --- |
| polls every 5 s | one interval is already past the target | a long poll, answered by the commit |
| a lost claim restarts from the flush, at most 3 times | the target moves, and a restarting node fails the checkpoint | generation numbers outlive owners, so the first ticket is finished (R10) |
| one `compacting` flag covers waiting and working | a queued table looks like a merging one | replies say queued (with the place), running, committing or failing |
| done when nothing outstanding is listed | a reply that lacks a shard, or has no statistics, reads as success | success needs a receipt that reaches the ticket on every tablet (R10) |

## SlateDB's fence, and the hole in it

Read: `rfcs/0026-garbage-collector-boundary.md` in slatedb/slatedb at 2e37f6e, and excerpts of
[#352](https://github.com/slatedb/slatedb/issues/352), [#1622](https://github.com/slatedb/slatedb/issues/1622),
[#1672](https://github.com/slatedb/slatedb/pull/1672) and [#1682](https://github.com/slatedb/slatedb/pull/1682).

A new writer raises the epoch in the manifest and writes an empty entry at the log's next position, so that the old
writer's next put-if-absent fails. But put-if-absent only knows about objects that exist now:

1. The old writer stops after entry 5.
2. The new writer fences at 6, writes on, and flushes through 9.
3. The collector deletes everything below 9.
4. The old writer wakes, creates 6, and acknowledges. Recovery starts after 9, so the write is lost.

The only protection was the collector's minimum age, a minute for the log when #352 was filed. An idle writer is
enough to outlast it. The same hole then turned up twice more, and each of the three got its own repair:

| who falls in | repair | price |
| --- | --- | --- |
| the old writer's next entry (#352, #1622) | keep fence entries for ever (#1672) | one empty object per takeover |
| the new writer's fence, landing in a collected slot (#1682) | after fencing, check that the slot is above the replay mark | one read per takeover |
| a stalled manifest update (RFC 0026) | advance a boundary file before deleting, and read it after each create | one read per update |

The RFC considers a longer minimum age and rejects it: it makes the loss rarer and no less possible.

## What Tidewater takes

| from | idea | rule |
| --- | --- | --- |
| Lance | a progress mark that moves in the same commit as the rows, over consecutive generations | R8, R9 |
| Lance's gaps | the claim, appends and merge commits are all records of one log, so one put-if-absent fences all three | R3, R8 |
| LanceDB | the checkpoint is a client's loop over a target fixed once, and the server remembers nothing of it | R10 |
| SlateDB #1672 | claims are never deleted | R3 |
| SlateDB #1682 | after a claim is stored, look again for a newer snapshot | R4 |
| SlateDB's minimum age | age never proves that an object is garbage | R7, R12 |

Tidewater needs no boundary read after each write. An owner's next position holds either nothing or a claim, since a
successor must start there, and claims stay. Only a claimant can land in a trimmed position, so only a takeover pays
for the second look.

## Why a shard carries many tables

The load is 400,000 rows/s over 30,000 tables, or 13 rows a second each. A PUT costs $0.005 per 1,000, and one S3
prefix starts out taking 3,500 writes a second.

| layout | log PUTs a second | an hour | wait added by gathering | claims to take when 1 of 3 nodes dies |
| --- | --- | --- | --- | --- |
| a log per table, one PUT per batch, a batch a second | 30,000 | $540 | none | 10,000 |
| a log per table, gathering for 10 s | 3,000 | $54 | up to 10 s | 10,000 |
| 12 shared logs, gathering for 100 ms | 120 | $2.16 | up to 100 ms | 4 |

A takeover is at least five requests (list, read a snapshot, probe the log's end, claim, list again), one of them a
write. For 10,000 shards that is 50,000 requests, and the claims alone need 2.9 s at 3,500 a second: the 2 s target is
gone before anything is replayed. For 4 shards it is 20 requests and the replay.

Sharing has a price. One log object mixes 2,500 tables, so merging one table straight from the log would read
everything, and one table that never merges would pin the whole log. Packs pay for that: unmerged rows are regrouped
by tablet every few seconds, after which the log can be trimmed. Generations still belong to one table each, so a
checkpoint merges only what it asked for. The other price is shared fate, which is why rows are validated before they
are logged and a failing pass holds up only its own tablet.
