Superseded by [encoding once](encoding-once.md): every pass copies, which is quicker than sending it anywhere.

# Passes on idle nodes

*Should idle nodes encode for busy ones?*

## The problem

The cluster has 64 workers, but a tablet's rows are cached at its owner, and only the owner may commit. A burst that falls
on one node's tables would use a third of the workers and a third of the cores.

## Options

| option | idea |
| --- | --- |
| on the owner | every pass runs where its rows are |
| helpers | once its queue has lasted, the owner sends a pass's rows to an idle node and gets the Parquet files back. It stores and commits them itself, so a helper needs no claim, and one that fails costs only time |

Commit 0a0fe43, "Try other orders for passes and uploads, no helpers, and no hedges", turns helpers off with
`--node-jvm-flag=-Dtidewater.noHelpers=true`.

## Measured

Half of `quiet-burst` (1,000 tables of 2,000 rows), with `--set shards=1 --set shards-per-node=0`, so that one node owns
every table. Three nodes of 2 cores, the blob service (`s3`) and the load shared 8 cores, with the four runs side by side
on a 32-core AMD EPYC machine, at commit 4dce03c. Times are in ms.

| option | checkpoint p50 | p99 | max |
| --- | --- | --- | --- |
| on the owner | 1,938; 1,874 | 3,209; 3,435 | 3,209; 3,516 |
| **helpers** | 1,226; 1,576 | 2,130; 2,302 | 2,150; 2,437 |

Three times the cores give 1.5 times the speed, not three. The owner still answers every seal and watch, writes every
table's Iceberg metadata and sends all 4,000 uploads, and it waits 200 ms before it borrows, because as a burst begins
every peer's last status still says that it is idle. How the time divides among these was not profiled.

## The choice

Helpers. They take a third off the tail, and do nothing unless a node has a queue while another has none.

These runs came before passes [copied pages](rows-to-columns.md). Copying leaves too little work to be worth sending, so
helpers now get only passes that must still encode, such as those of partitioned tables. That case was not measured.
