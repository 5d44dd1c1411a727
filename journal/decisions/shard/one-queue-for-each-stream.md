# One queue for each stream

*Where is the order of a stream's appends kept?*

## The problem

A design review counted eleven places in which an append could wait. Six kept a stream's order, each with a map of its own: the session's chain of futures for large batches, its asks for credit, admission,
the decode queue, the chain of futures in `LargeBatches`, and `CallsApi`. Four more paced appends, each with its own constants. Every slow path had to know of the others. A cheap batch behind a costly one, for example, was decoded a second time only so as to stand in the decode queue.

`Call.Append` was also four requests in one. A post's `offset` was its date, and sixteen lines asked for the `purpose` to know what a field meant.

## Options

| option | verdict |
| --- | --- |
| A queue at the connection and another at the owner | Simple, but the first exists only because large batches were checked before they were handed on |
| **Hand every append on at once, with its check still running, and keep one queue at the owner** | Chosen. The session keeps no order at all |
| Let one append of a stream work at a time | The smallest rule, but a backfill's packs must go up side by side, and admission could not see how many bytes a table has waiting |
| Four record types on the wire | The frames and the 0.4 clients have one `append`. `AppendKind` is a view of that call, so the wire and its description are unchanged |

The queue has one rule: an append enters a state only once the one ahead of it has. That is what the separate mechanisms added up to. A stream is listed only while an append of it waits, because looking a stream up by name costs as much as checking its rows.

Two things had to move with it. Credit used to end when the session had handed the append on, which is now before its rows are checked, so an append claims its credit on arrival and uses it on admission.
And a repeat that is tried with other digests skips the queue. If it rejoined in a later state, a new append behind it could pass an older one.

## What remains

- `CallsApi` still sends a forwarded request's batches one by one. There the node is a client that retries each call alone, so the owner's queue cannot help.
- `CreditRequests` still holds back a stream's asks beyond 256. Their rows are in the job, so no append waits there.
- `Admission` and `DecodeQueue` still have lists of waiters, by which they share memory and the decoder among tablets.
- Pacing is decided in one class, `AppendPacer`, but applied in four, since they run on different threads. Each of the four has [a measured gain](../speed/one-beat.md), and none was removed. Their three tests for a crowd were not merged into one, which would change behaviour and needs a quiet machine.

## What changed in behaviour

A cheap batch behind a costly one no longer counts towards the decode queue's 32 places, and is not decoded twice. An append whose tablet must be looked up is no longer passed by the next.
A large append that comes as a plain request frame is now checked off the socket's thread, as a bound one was.

## Measured

One node, 600 jobs, 3,000 tables and 40,000 rows a second in about 3,100 appends, for 25 s after as long a warm-up. The node, the store and the load shared four cores of a busy machine. The builds just before and after the change alternated.

| seed | node's cores, before | after | append p50 and p99 in ms, before | after |
| --- | --- | --- | --- | --- |
| 1 | 0.27 | 0.24 | 214, 361 | 210, 356 |
| 2 | 0.28 | 0.26 | 219, 359 | 224, 364 |
| 3 | 0.24 | 0.24 | 221, 360 | 215, 363 |

That is 77 to 90 µs for an append before, and 77 to 84 after. The runs differ by as much among themselves, so this shows no loss, and no gain is claimed. Large batches were not timed.
