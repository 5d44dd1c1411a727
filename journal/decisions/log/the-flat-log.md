# The flat log: fixed entries, and stream numbers that last for one object

## The problem

Every append was a CBOR record with its table's name, its table's id and its stream's name. The owner encoded it and applied it, and the standby parsed it, built its strings, copied its rows twice and applied it again.
A profile of the main load on a crowded host charged 22 µs an append to those steps. A prototype with numbered streams and state in arrays, but with no tokens, digests or generations, took 0.8.

## What was built

From level 5 an object with streams' batches is their rows, a table of 68-byte entries, a *label* for each stream, and a CBOR head with the other records. `docs/format.md` has the layout.

- The writer measures the records and then copies the rows once, into the array that is sent. Before, it copied them into a growing buffer and out again.
- The owner applies the bytes that it stored, through the same code as a standby and a replay.
- `KnownStreams` is a cache from a label's bytes to its tablet and its stream's name. A label is parsed only the first time.
- `LogObject.records()` of a flat object is a list that makes each record when it is asked for. So backup, `verify`, `accept-loss` and the simulator's checks needed no change.

## Numbers for one object, not for a stream's life

[The first design](level-5.md) gave each stream a number for life, by a `number` record, and kept it in snapshots. Working through its readers showed what that costs:

| | numbers for life | labels in each object |
| --- | --- | --- |
| new stored state | a record, and a field of snapshots that backups share and must drop | none |
| new rules | when a freed number may be given out again; what splits, restores and `accept-loss` do with numbers | none. An object means exactly its records |
| `accept-loss` naming the tables that have rows beyond a hole | impossible if the `number` was in the lost part | as before |
| a batch for a dropped table | refused as a missing stream, unless the owner looks again | `no_such_table`, as before |
| a batch behind its stream's `open` | needs the CBOR form | an entry like any other |
| bytes for an append of the main load | 2,772, by arithmetic | 2,840, where CBOR took 2,814 |
| bytes for one row at a high rate | 272, by arithmetic | 295, where CBOR took 314 |
| finding the stream | an index | a checksum, a probe and a comparison: about 0.1 µs, by a profile of the benchmark |

Labels cost most when a stream has one batch in an object, and then the rate is low or the batches are large. A tenth of a microsecond in about 80 did not pay for new rules in the safety core, so numbers for life were not built or timed.

That is also why no model was extended: the protocol has no new state or step, only a second encoding. What must hold is that both encodings do the same.
`FlatLogTest` applies random records in both and compares outcomes and states. The simulator's own history applies every flat object as plain records, and requires each node's snapshots to equal its states.
Four mutations break the order, the writer's table of labels and the cache.

## What each step gained

`LogBenchmark` times one thread, and empties the caches between steps. These are µs an append, in three alternating runs on a shared Xeon. Rows are random, so nothing is compressed.

| 10,000 streams, 1,250 batches of 2,700 bytes an object | encoding | owner | standby | cold replay |
| --- | --- | --- | --- | --- |
| CBOR | 2.47; 3.01; 3.08 | 1.63; 2.09; 2.15 | 2.81; 3.70; 4.14 | 2.56; 3.53; 3.42 |
| flat | 1.26; 1.48; 1.94 | 1.30; 1.50; 2.06 | 1.48; 1.73; 2.46 | 1.35; 1.40; 1.72 |
| the prototype, once | 0.71 | 0.04 | 0.38 | |

| 5,000 streams, 14,000 batches of 200 bytes an object | encoding | owner | standby | cold replay |
| --- | --- | --- | --- | --- |
| CBOR | 0.85; 0.88; 0.95 | 0.81; 0.85; 0.92 | 1.52; 1.63; 1.73 | 2.22; 1.30; 1.17 |
| flat | 0.40; 0.41; 0.43 | 0.95; 0.96; 1.01 | 0.97; 0.96; 1.03 | 0.63; 0.73; 0.63 |
| flat again, alternately with the next | 0.33; 0.40 | 0.75; 0.92 | 0.77; 0.95 | 0.81; 0.46 |
| and touching fewer objects | 0.39; 0.34 | 0.74; 0.61 | 0.75; 0.61 | 0.53; 0.40 |

So the three steps together went from about 8.4 µs to 5.1, which is still four or five times the prototype on this machine. A replay takes half the CPU, and a standby allocates half as much.
For one-row batches the owner's apply was at first a tenth *slower*, since it now looks up labels. The last row is the answer to that, and its two runs are too noisy to say by how much.
It keeps a tablet's `dropped` flag in the tablet, and stores a slab's reference once for a run of batches. The same change has the log's queue and the reply read no cold record, which this benchmark does not time.

On a quiet 32-core machine, single runs of `dense` before and after showed the three nodes' background threads, which encode and follow logs, fall from 0.24 cores to 0.15, and their loops from 0.30 to 0.26. Other changes landed between those runs.

## What was tried or weighed, and left

| idea | result |
| --- | --- |
| Fetch 32 streams' state ahead, in short loops, so that the cache misses overlap | Built as 46ce70100, and taken back. The owner went from 1.36 and 1.30 µs to 1.21 and 1.18, and six classes needed a method that only touches memory |
| Stream state in arrays | Not built. An append still touches its tablet, its generation and its meter, which all other code knows as objects, and the trial above bounds what the misses are worth |
| The object's own array as the store of rows | Not built. It would save the copy into a slab, which is most of what applying 2,700 bytes costs. But a busy shard's objects are under a megabyte, so the collector would copy them in its pauses, which is what slabs were made to stop. An object would also keep its repeats and refused rows in memory, uncounted |
| Rows off the heap, or slabs that are used again | Not built. Passes and scans read logged rows on other threads, through views that have no end of life, and the decoders need arrays. Reusing memory under such a reader would give wrong rows with no error |
| Fewer read-backs | Left as they are. They are three of the five requests for each object, but `losses.pml` needs the two reads of earlier objects, and R15 the third |
| A standby that fetches only the entries | Not built. It would save half of the log's bytes, and a takeover would have to fetch up to 30 s of rows before its first checkpoint |

My wrong guess was that parsing was most of the cost. Doing without it, and without two copies, saved two fifths. The rest is copying rows into fresh memory, and fetching objects that were last used tens of milliseconds earlier.

## Where one-row batches go now

One profile of `small-batches` with the node on two cores, at 246,000 rows a second, before the last row of the table above. It is 7.6 µs a row in all, and 900,000 rows a second on four cores needs 4.4.

| | µs a row |
| --- | --- |
| sockets, frames and sessions | 1.4 |
| checking the row, and its digest | 1.3 |
| the loop: admitting 1.0, applying 0.4, answering 0.25 | 1.8 |
| packs and passes, of which Zstandard is 0.4 | 1.1 |
| encoding the log | 0.5 |
| the store's client | 0.4 |
| the collector and the compilers | 0.85 |

The loop is one thread, so it must come under 1.1. Most of its admitting is the first touch of the dozen objects that a socket's thread made for the append.
