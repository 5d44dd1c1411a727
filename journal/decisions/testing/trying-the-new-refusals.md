# Trying the new refusals, and checking the tests that changed with them

An independent model-run test tried [the fixes for the last known losses](the-last-known-losses.md) as a newcomer would. It sent the same inputs to one node of 0.4 and one of 0.5, and compared what each stored.
It also read the tests that were changed or removed for the speed work of 0.5, and the changes to the guarantees and the known issues.

## What broke

| find | cause | fix |
| --- | --- | --- |
| A comma-separated export with `Q:\nwhy` loaded with all its escapes kept | The label passed for a drive, which settles the doubt for the whole file | Before `\n` or `\r`, only `C:` or `D:` at the start of a value is a drive |
| `cannot open C:\temp\new.txt` was refused, although the manual says that such a path settles the doubt | A drive counted only at the start of a value | A capital from C to Z also counts at the start of a word, so `Plan B:\tgo` stays in doubt |
| The refusal named the line after the file's last, "or an earlier line" | It is raised at the end of the input | It names the first line in doubt, also in a file that is parsed in pieces |
| A job that called `mark_read` and then counted its new rows was told to call `mark_read` | A later `new_rows` undid the mark, in both clients | The mark lasts for the run |
| A job that read all its new rows, and counted some with a filter, was told that it had not read them | Each filter needs a read of its own, which nothing said | The message names the filter, and the manual states the rule |

The rule for drives is still a guess at the margin: `Q:\twhy` passes for a path. Refusing every path would close that gap, but would stop many ordinary files that 0.4 loads.

## What 0.4 accepts and 0.5 refuses on purpose

Each of these has a message that says what to change, and nothing is stored.

- A CSV file whose only backslashes are like `src\test`, `\\nas\backup`, `CORP\bob`, `\bword\b` or `dir\`. Small requests meet this more often than large files, since they hold fewer values that could settle it.
- Base64 for zero bytes, such as `AAAAAAAA`, if half of a column is like that. The history check's own workload had to change to avoid such values, which shows that a program of 0.4 can meet this refusal at random.
- A transaction that reads afresh before each replacement, when an earlier commit of its own has touched the filter's rows. The manual spoke only of days that had changed, and now names this case too.

## What held

No input that both releases accepted was stored differently. That covers JSON text in a cell, most regular expressions, and paths with a folder whose first letter starts no escape. In a file of 400,000 rows, a path settled the doubt from either end.
Jobs committed after reading through Arrow, pandas, Polars, DuckDB, a reader or a generator, and were refused after no read or half of one. A replacement from a stale read, which loses a late row in 0.4, was refused.
A receipt's `work` appeared in the command line, over HTTP and in both clients. The command line, the table routes, a raw call and the catalog all refused a table with a key. Spark's named batches were read, but not run.

## The changed tests and documents

| change | verdict |
| --- | --- |
| `BatchDigestTest` checked its rules only on the digest of level 5 | Weaker, since a cluster stores the older digest until its level rises. Every rule now runs on both |
| The known issue about a slow node that has far more load, or slow neighbours, was removed | `Outliers` still spares such a node, and one with a single shard. The row is back, in today's terms |
| The known issue about a flood lost the case of nodes near their capacity | The [fix](../shard/a-window-for-a-flood.md) was tried only on two small nodes, and one run took 4.2 s. The case has a row again |
| The tests of placement's old exceptions, of halving a capacity, of the guess about the link and of the old warm-up | Their rules are gone, and each new rule has a test |
| `FrozenOwnerTest`, `ShortMemoryTest`, `RetryingStoreTest`, `PacedPollingTest` and Spark's second write | They follow changed rules, and are as strict |
| The simulator's harness | No cost, limit or seed was eased. But a third of its drawn tables now have a key, one tablet and no replacements, so a seed spends less time on those two features |
