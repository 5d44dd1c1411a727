# Porting the append path: bindings, fetching, and state that changes in place

## The problem

A node hears from each stream about once a second, by when all of its state has left the processor's caches. So an append costs what it
touches, and not what it computes. [Commit 6928d7d3](append-path.md) cut that, and was never released. The main line has since gained
budgets by token, batch digests, unrounded floats and leases between a shard and its node, so pieces 2 to 4 of that entry were written again.

## What each piece gains

Two builds ran **at the same time** on the same four cores, each with one node, a load process and a blob service with the `s3` profile, without TLS.
500 jobs wrote to 2,500 tables once a second. Figures are thousandths of a core by the scheduler's count for each thread, over the last 40 s of the load.

| piece, by its commit's subject | the protocol's thread | event loops |
| --- | --- | --- |
| Let a binding remember its tablet and its account | 72 to 63 | 79 to 70 |
| Let a log fetch its appends just before it writes | 63 to 57 | 73 to 72 |
| Change a stream's entry in place, in two runs | 55.0 to 54.4; 54.9 to 54.5 | 68 to 70; 70 to 69 |
| the same, with 2,000 jobs and 10,000 tables, over 50 s | 135 to 127 | 154 to 156 |
| **all three** | **73 to 55** | **77 to 72** |

The machine was crowded, with a load average of 50 to 240 on 32 cores, and tests ran on the same four cores. One build's samples of 10 s
differed by up to a fifth, so only the two sides of a row can be compared. Event loops that a piece does not touch agree within 2, which is the noise.
The event loops' gain was 9 in one pair and 5 in another. Each row is one pair, and the larger load was run for the third piece alone.
That piece gains nothing that can be seen on 2,500 tables, and I nearly left it out.

Append p99 was 334 to 350 ms on every side, and the sides of a pair were within 4 ms. Fetching cut the times that the protocol's thread was put on a core from 740 to 500 a second.

## The designs

**A binding** keeps its tablet's position in the hash space, its account in the budget, and the node's entry for its tablet.
The token's rights and the stream's fields are checked when it is bound, and only the offset, sequence and cursor for each batch.
An append over HTTP makes a binding for its one batch, so there is one path.

6928d7d3 kept a schema and a weak reference to the tablet in the binding itself. That would now be wrong: Arrow and JSON rows are read under the newest schema once
a float has been widened, and an accepted loss can undo a schema. So the binding keeps the entry that the shard has leased, which the shard refreshes, and which is emptied when
the tablet is dropped or the shard leaves. The shard takes the tablet from it only if the entry is of its own lease. Anything else goes the old way, by name.
A binding is charged 560 bytes where it was 400, and a connection's free share grew to match.

**The reply** goes from the shard's router to the connection by plain calls. The log still answers with a future, which has two stages where the append's whole way had six.
6928d7d3 removed those too, with a listener in the log, in large batches and in the queue for decoding. I did not build or measure that: the futures also keep a failure
in one append's bookkeeping from stopping the log.

**A log fetches** the waiting calls just before it makes up an object, so none misses a write by lingering. While 32 calls come in 20 ms, the loop
looks only that often. The cost is up to 20 ms, where it was 3, for an append to an idle shard of a busy node. A crowd is judged over a whole period:
6928d7d3 counted calls between two looks, however far apart those were.

**A stream's entry changes in place,** and is copied for snapshots and listings. A tablet remembers the stream of its last append, by the identity of its name, and its open generation.

## What is left

6928d7d3 took the protocol's thread down by 45%, and this by 25%, on another load and machine. Applying a record still finds its tablet by name, as a replay must.
Admitting one still reads the tablet's definition, and each call takes the budget's lock five times.
