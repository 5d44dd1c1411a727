# A second reading of the rebuilt core

*What goes wrong where the rebuilt parts meet?*

The log, packs, publishing, layout and connection were rebuilt side by side, and each part was tested alone. This reading, by a
model that wrote none of them, looked at the places where they meet.

## What it found

### Giving up a lost log deleted files of the base table

1. A tablet away from its home commits a merge, and the home publishes the files.
2. The tablet's log loses its end, with the `merged` record. `accept-loss` sees that the home is ahead, and skips the generations.
3. The ledger that is left does not have the upload. The next claim ends that epoch.
4. A twelfth of the retention later the sweep deletes the files as orphans, and every read of the table fails for good.

Rule R12 takes the log as proof, and here the log was known to be short. Now the ledger forgets the epoch in which the loss
began. Its true orphans stay as strays, which costs only storage. Committing just the published uploads would be exact, but
means reading every base table. The test in `test_lost_log.py` failed on a missing Parquet file before the change. The earlier tests
had a table of one tablet, or no sweep.

### A look-up told of a schema that a tablet lacked

A home answers only once every tablet has its schemas. Lazy publishing put a wait for a version between that check and the answer.
A column added during the wait reached a writer before it reached the writer's tablet, which refused the batch for good, as
`bad_request`. The look-up now checks again after its wait. The reading passed over this: two seeds in 86,000 found it, and
`LazyPublishingTest` now stages it.

### Offsets that count rows which were given up

If the records that packed a snapshot's rows are lost, or a home loses a version with another tablet's rows, the streams'
offsets still count them. `accept-loss` told writers to resume and said no more. It now names those tables, and `verify` goes on
reporting the shortfall. Winding the offsets back was not built: a snapshot does not say whose rows it left out, and later batches
of the same streams may have survived, so sending again would double those.

### A creation waited for ever on a lost bucket

A table's bucket followed from its name and id, so with one bucket of *n* lost, one creation in *n* never ended. Seeds 393 and 2383
showed it, and the checker had been changed to excuse it. The excuse is gone.

| option | why not |
| --- | --- |
| the client draws another id | an earlier copy may still land, and every client would need the rule |
| the node changes the id | the id is what makes a repeat safe, and what a tombstone stops |
| each upload picks a bucket that works | sweeps would list every bucket for every table, and a table's location would wander |
| the home salts the folder's hash once, in the definition | chosen: one optional field, absent unless a bucket is failing |

A node that has sent nothing to the lost bucket learns of it from the first creation, which then takes one call deadline, 30 s.
Tables that are already there still wait for their bucket.

### Refused stream numbers held 60 MB a connection

A number keeps its refusal, which could quote the whole 64 KiB frame, and any token can bind 1,024. Only 512 characters are kept now.
Bindings still count against no budget, but a connection's take under 2 MB.

## What held

| subject | how it was tried | why it holds |
| --- | --- | --- |
| snapshots without rows | reading, seeds | one is stored only after every `packed` record of its round; rounds do not overlap; a replay that ends short is refused |
| the heir's following | reading, seeds | it skips a listing only if its last object is no fence, and the taker still looks again after claiming |
| large batches | reading, seeds | a repeat commits no upload, so it is swept; a seal waits for those in flight; children take an ended ledger, which no longer changes |
| lazy publishing | reading, seeds | apart from the look-up above, a waiting merge is in the ledger, in scans, and in a drop's garbage |
| history segments | reading | they go through the trash with the version that lets go of them |
| added buckets | reading | a key in an unknown bucket fails as `unavailable`, never as missing, and sweeps read the list of buckets first |
| false refusals of a short log | reading, seeds | only applied positions are evidence, and a refusal needs a replay begun after the evidence, with no newer snapshot |
| deadlines and retries | reading, seeds | a cancelled call stops only its reply, and offsets are decided when the record is applied |
| joined pages | 17 random tables of 12 columns, packed every 300 ms, with changing shares of nulls and distinct values, NaN, both zeros, lists, maps, structs and long strings | PyArrow and DuckDB read every value back, and Polars all but maps and structs. Null counts and bounds of the flat columns were true |
| the WebSocket | 1,500 connections of random, cut and reset frames, with Netty's leak detector on every buffer | no leak was reported, and the budget returned to 0 |
| TLS | 1,500 damaged or cut first messages, one in two records, and version 1.2 | no leak was reported, and the whole ones shook hands |
| grants | a `read` token that claims to be a node, at both nodes of two | relayed calls, `bind`, `ask`, `append`, `convert_rows` and a call between nodes were all `forbidden` |

The upgrade from format 1, and files listed under no partition, were read and not run here.

## Seeds and mutations

| commit | seeds | result |
| --- | --- | --- |
| before any of these changes | 20,000 | none failed |
| before the look-up's fix | 60,000 | 3774133 and 4794695 failed. Each passes with that fix alone |
| the same, changed to draw 7, 9 or 15 nodes | 6,000 | none failed |
| `1f485405` | 5,000,001 to 5,100,000 | 5019490 failed, as below |
| `4ae700bd`, which gives large passes a head start | 10,000 | none failed |

In seed 5019490 a client was killed with 20 opens still on their way. They arrived 5.7 s later, each for the first time,
and one fenced the closing check's writer, which had just opened that stream. No node can tell such an open from a new writer, and
the writer was told `stream_fenced`. The check assumes that nothing of a dead client is still under way. It has not been changed.

At `cdb40ea1`, with the shorter refusals, each of the 27 mutations was noticed, and a patch that changes nothing was noticed by no test. Four are noticed by
one test only: `R02-log-large-batches-as-they-land`, `R04-build-on-any-claim`, `R08-commit-any-range` and `R10-accept-any-receipt`.

## Left as it is

- A WebSocket that breaks the framing rules is closed without a close frame, and text messages are ignored.
- A client that is granted bytes, never sends them and keeps pinging holds them. Its table's share bounds that.
- Of replies, only large descriptions count against the budget while they leave.
- Seeds draw at most four nodes, so the usual runs miss what only larger clusters do, such as telling routes late.
