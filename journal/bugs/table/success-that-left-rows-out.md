# Three answers of success that left rows out

An independent model-run test used transactions and positions from the manual alone. Each case below needs a slip by the user, and each then lost rows without a word.

| slip | what happened | now |
| --- | --- | --- |
| A used handle is sent with other rows, after a rival has committed | 200, and nothing stored. A name kept only its last commit's digest, so any other remembered number passed for a repeat | Each remembered holder keeps its own digest and a hash of its cursor, 32 bytes more. The answer is `commit_conflict` |
| A part's `.1` is mistyped as `.0` | The cursor moved without the rows. Clients leave parts of no batches out of a commit, so no node looked for it | Every part without rows is the text `empty`, and `ID.0` is refused |
| `tidewater scan --since` is given a `--limit`, to read in pages | It printed the receipt's position, which lies past the rows that it left out | It prints no position |

Answering `commit_forgotten` in the first case would need no more state, but a holder whose reply was lost must get success though it has been fenced since.
Sending empty parts to the node would turn a small commit into a staged one.

The same test found no wrong row in scans `since` a position, or between `store`, `node` and `off`, over nested types, NaN, partitions, schema changes and a restore.
