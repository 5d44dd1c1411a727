# Spark and Flink share one writer, and small tasks carry their rows to the commit

**The problem.** Neither engine had a way in. In an independent model-run trial, a Flink sink that flushed at each checkpoint stored 233,000 rows for 200,000 after one failure,
and a Spark writer survived a retry only if its partitions were deterministic.

**Chosen.** Each attempt of a task gives an *output*, and one process commits the outputs that the engine has accepted. An attempt that fails, or loses to a speculative copy,
is never named, so nothing is cleaned up and no input need be repeatable. Both engines use the same classes for this, and differ in how they read a value and number a commit.
They are one module and one jar, since two would need a third for what they share, and the relocations twice.

| | transaction's name | cursor |
| --- | --- | --- |
| a Spark write | drawn, and deleted afterwards; or from the option `once` | `done` |
| a Spark query | its id, which lasts as long as its checkpoint folder | the epoch, and a digest of its input |
| a Flink job | drawn when the first job's graph is built, and kept in state | a count of commits, and the submission and checkpoint that made the last |

Every commit opens its name, reads the cursor and then commits, which is a compare-and-set. So a zombie driver or committer can at worst make its successor try again.

## Small tasks

At first every task of a Spark write staged a part ("Write from Spark through transactions, with a part for each task of a batch"). That was the worst gap, since a task then waits
for the store, and leaves a file. Now a task with under 1 MiB, and under its share of 32 MiB, puts its encoded rows in its output. A small epoch or checkpoint is then one write to the log.
A batch write stages the carried rows as one part, so that Spark reads its own write through the catalog whatever its size.

Engine, node and store shared three cores of a busy machine, with TLS. Rows have six columns. These are the two or more runs after the first, in seconds.

| Spark | rows discarded | Spark's Parquet, local disk | a part for each task | carried, as chosen |
| --- | --- | --- | --- | --- |
| 1,000 rows in 3 tasks | 0.1 | 0.3 | 0.6 to 0.7 | 0.6 to 0.7 |
| 2,000 rows in 200 tasks | 0.4 to 0.7 | 3.4 to 4.2 | 13.7 to 15.9 | 2.3 to 2.4 |
| 10 million rows | 0.8 | 3.6 to 4.6 | 4.7 to 5.5 | 5.2 to 5.7, by the same path |
| 400,000 lists of 256 floats | 0.1 to 0.2 | 1.7 to 2.7 | 2.8 to 2.9 | 2.1 to 2.5, by the same path |

An epoch of 2,000 rows takes 0.1 s in 3 tasks, and 1.3 to 1.8 s in 200. Each task makes a client of its own. Sharing one might save 1 s of that, but would keep a token after its file had changed.

A Flink SQL job of 1,000 rows took 1.1 s, against 0.4 s into `blackhole`. One of 10 million took 9.5 and 12.1 s, against 3.7 and 3.8. The worker then used 15 to 16 s of CPU instead of 8, and the node 8 to 13.
A profile showed no one hot spot in the sink. Part of the difference is serializing, since Flink did not chain the writer to `datagen`. It does chain it to a file source.

## Flink's numbers

- **One operator gathers the outputs,** so a checkpoint is one atomic commit, and writers have no state to rescale. A name for each writer would have needed a rule for who inherits it.
- **Not Flink's job id and checkpoint id,** as Iceberg's sink uses. Separate submissions can be given one job id, and a fresh one would then have its first checkpoints skipped as already stored.
- **Not a name drawn when the operator starts.** Without checkpoints, a failover just after the final commit would store everything again under a new name.
- **An older savepoint is refused.** With a bare count as the cursor, its job would reuse numbers and have new rows skipped without a word. With a new name it would double rows without a word.
  The gatherer checks at its start, and the submission in the cursor catches two jobs that start from one savepoint together. `allow-rewind` takes a new name.

[An independent model-run test](../../bugs/clients/engines-skip-other-rows.md) found that these numbers alone were too little.

## Left out

- `overwrite` without a filter. Spark asks for the same truncation when the user has set dynamic partition overwrite, and means only the frame's partitions.
- Creating tables, SQL `INSERT` through Spark's catalog, dead letters, and Flink's updates and deletes.
- The client's threads never end, so a jar that each Flink job brings keeps its class loader alive. The manual says to put it in `lib/`.

## Testing

Spark speculates neither in local mode nor on the first attempt's host. So the test gives Spark's own scheduler two executor processes, called `127.0.0.1` and `localhost`.
Flink commits nothing for a savepoint that does not stop the job, which gives a checkpointed commit that is not stored without any race.
CI runs Flink 2.2.1. The same tests passed once on 1.20.3. A job with unaligned checkpoints every 300 ms and no chaining stored 600,000 rows once, through eight kills of its worker and two of the node.
