# Scenarios of trouble, and the whole job, in the bench

The collapses under overload, slow nodes and bad buckets were first shown by a throwaway Python program, which checked only the row
counts of 32 tables. `scripts/trouble` replaces it. Its faults are the bench's own, and so are its checks, which took 20 s for four nodes.

## It is no kinder

One run each, of the last release's nodes. The bench's clients were a few commits newer.

| scenario | throwaway program | `scripts/trouble` |
| --- | --- | --- |
| `all-crawl`, four nodes: served; append p99; back in | 8%; 42 s; 18 s | 11%; 44 s; 20 s |
| `brown-out`, four nodes | 68%; 18 s; 7 s | 43%; 32 s; 16 s |
| `bucket-narrow`, logs there: an earlier run of six nodes, against four | 0%; 33 s; 6 s | 1%; 34 s; 6 s |
| `overload-twice`, share of capacity afterwards: earlier runs of four nodes, against two | a third to a half; not back | 0.57; not back |

Why `brown-out` is harsher was not found. A guess is that the bench asks the starved store for its counts every second.

## Choices

- **A class is fixed three seconds before the trouble.** If it followed the shards, a relieved node's class would be empty, and look perfect.
  A log's bucket is found by listing the store, since a log can move.
- **An overload measures the capacity first.** The old constant was 3.6 normal loads, and two nodes here stored 4.7. Steps last only 12 s,
  so free memory may flatter that figure, which makes the overload harder and not easier.
- **An overload's load gets at least twice the nodes' cores.** With two of four, it was the limit as soon as clients joined their backlogs.
- **Crawling nodes keep one beat,** from one standing shell. Two that shared a core out of step would each have all of it.

## The whole job

Jobs are killed by time, through the existing `abandon`, so a kill can land inside any call. One that lands after the commit still has the
job run again. An output is not compared with what its jobs say they read, which would trust `since`. Both are compared with what Iceberg's own
reader finds in the receipts.

A tenth of `whole-job`, as deployed, with one node, the store and the load on four shared cores, passed with a p99 until committed of 1.76 s.
The checkpoint, with opening the transaction, was 1.31 s of that.
