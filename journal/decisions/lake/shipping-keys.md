# Keys ship once every interface and every check knows them

## The problem

[The engine](primary-keys.md) was whole, but a switch kept users from it. No client could create such a table, the history check and the bench knew only tables that keep every row, and most of the places where keys meet another feature had no test on real files.
The release before had lost rows exactly where two new features met.

## The interfaces

| question | options | choice |
| --- | --- | --- |
| `get` | Each client describes the table and writes a filter; a route of its own; a field `key` of a scan | The field. The node writes the filter, so literals are spelt in one place, it takes one round trip, and it works on receipts for nothing |
| Deleting keys | A call of its own; rows with `_delete` | Rows. The clients only add the column, and refuse a table that would store such rows as data |
| A node of 0.4 ignores the key | Ask for the level first; look at the reply | Look at the reply, and drop the table again. Asking first has a race, and costs every creation a call |
| `if_not_exists` without a key, on a keyed table | Refuse; accept | Accept. A plain append reaches that table anyway. A creation that names a key must find that key |
| A job's `new_rows` of a keyed input | Give changes unasked; refuse without `changes` | Refuse. A job that only adds rows would store deletes as rows |
| Clients that read Parquet themselves | Send them the mask; let the node decode | The node decodes each row group that has a hidden row. See [what is left](#what-is-left) |

Reading the clients found four faults that no test had:

- A table that keeps the first row and gains columns could gain `_delete`, and would then have stored a delete as a row.
- A job listed its staged parts before its own rows, whatever the order of the calls. In a keyed output the older row would have won.
- Python's first run of a job scanned without a position. So a keyed input without `changes` worked once, and was refused at the second run.
- Python's `like=` left the key out.

## A scan without a start

Spark's incremental scan fails on the unseen parents. But Iceberg's Java library also allows a scan with no start, and Spark's `.changes` is one. It walks back from the current snapshot, passes over overwrites, and finds nothing.

| option | result |
| --- | --- |
| Leave it, since the library promises only appends | A wrong answer in silence |
| Leave the snapshot's summary out, so that the scan meets a null | Not built. The specification requires it, and engines count rows by it |
| An `append` parent with a readable manifest list | Not built. The scan keeps only manifests that this snapshot added, so it would still be silent |
| **An `append` parent whose manifest list cannot be opened** | Chosen. The scan, `.changes` and a stream all fail, with a path that says what to do |

Only the catalog adds that parent, only for the Java library, and at first only to the current snapshot. Stored metadata is as it was.
It has a price: Spark's `all_files` opens every snapshot, and now fails on a keyed table. `files`, `snapshots`, `history`, `partitions` and time travel work, and so do Trino's reads. I took a loud failure of a rare query over a silent wrong answer.
Two scans stayed silent. One ends at an older snapshot or reads a metadata file directly, and has no start. The other starts, inclusively, where it ends: it looks at one snapshot, and no parent can change that.

### Every snapshot gets that parent

The catalog now gives each snapshot its own tripwire, so a scan without a start fails wherever it ends. `test_keys.py` tries every snapshot. Each costs one short entry in what Java readers load, and a row in Spark's `snapshots` table.
One shared parent would have cost nothing. But a scan from any snapshot's parent would then reach every later snapshot, and pass over them all in silence.

Two scans are left. Both do what the library documents, which is to read appends only, and both find nothing in any Iceberg table whose commits are overwrites. I read the library's source for a way to fail them:

| scan | why nothing legal fails it |
| --- | --- |
| From a snapshot to itself, or from its parent | It reads that snapshot's `operation` and nothing else. `append` would give replaced rows and markers as new ones. Without an operation the library assumes `overwrite` or fails on a null, and the specification requires one. A manifest that cannot be opened would fail ordinary reads too |
| Without a start, on a metadata file that is opened directly | A tripwire in the stored file would fail it. But every engine reads that file, among them warehouses that we cannot run, and a snapshot that cannot be opened is not legal. That risks their ordinary reads to fail one rare call |

## The checks

**The history check** cannot see a log's order, so it cannot simply apply writes to a map. One writer for each table would have fixed the order, and tested no race.
Instead each write adds one key that nothing else touches. A read then shows exactly which writes it holds. Those sets must nest, which orders most writes, and for the rest the judge allows any winner that the clocks allow.
Fifteen of its 44 lasting tables have keys. Two runs with kills, freezes, cuts and restores judged 1,937 keyed writes and 1,046 reads, and found no fault. Thirteen falsified records show that the four checks can fail. The first run did not finish, since I had edited the checkout from which it starts nodes.

**The bench** gives each stream keys of its own, so the streams' lengths decide which rows stand. My first idea was that row *n* replaces row *n* − *k*, which is trivial to judge. But then whole files die in order, which is the kindest load there is. Keys are drawn evenly instead.
**The simulator** already gave a third of its tables keys, in all three modes.

**The meetings** are in `test_key_meetings.py`: retention, erasure, changes of columns under an open writer, a damaged file, `accept-loss`, both restores with the horizon, versions on demand and with no node, and an upgrade. I expected faults there, and the engine had none.
With a damaged file and a merge for each append, appends got `busy` after nearly three minutes, as designed. That was run once, and is too slow for the suite.

## Rounds by wear

A round was due every three commits. At 50,000 changes a second to 2 million rows, three merges and the round's own time let the share of hidden rows pass the aim of a half.
Now a round is also due once a third of a table's rows, and at least 100,000, are superseded. Small tables keep their rhythm, so a burst costs what it did.

| rounds | hidden rows, sampled each minute | the node's cores |
| --- | --- | --- |
| every three commits | 15 to 52%, and twice over a half in 30 minutes | 0.14 |
| also by wear | 15 to 38% in 30 minutes | 0.14 |

Both kept up, and ended with every row right. I expected the earlier rounds to cost more CPU, and one run of each shows no difference. The nodes had `history` and `retention` of two minutes, to save disk.

## Figures

Everything ran on four cores of a machine that seven other programs kept busy: the nodes, the stand-in for S3 with its delays, and the client. Every run checked its rows.

| measure | result | aim |
| --- | --- | --- |
| A tenth of `keyed-burst` on one node, 200 checkpoints at once: p99 | 1,199; 1,269; 1,434; 1,590 ms, against 938; 1,154; 1,212 without a key. The medians are 1.17 times apart, and the extremes 1.7 | 1.6 times, for 2,000 |
| 300,000 changes to 50 million rows, until the receipt | 1.0 to 1.2 s, and 1.1 to 1.9 s with text keys | 2 s |
| The same after the owner was killed | 3.2; 0.8; 1.9 s. There were two nodes, so the later runs may have found keys that the survivor had cached | 4 s |
| The same with text keys | 11.0; 9.1; 9.6 s | 10 s |

Through Python, on 5 million rows of which 3 to 12% were hidden, with a store without delays. Medians in ms:

| | without a key | with one |
| --- | --- | --- |
| 50,000 changes, until the receipt | 248 | 265 |
| `to_polars()` | 738 | 1,695 |
| DuckDB's sum of one column | 125 | 1,333 |
| `get` | | 106, and 25 on 1,000 rows |
| `delete_keys` of 50,000 keys: a frame; a list; a NumPy array | | 1.4; 108; 582 |

An array of integers now goes the way of a frame.

The caches of keys could take another `metadata-memory` beside every budget. They now count as full from a node's first keyed table, so other nodes keep that memory.

## What is left

- **Send clients the mask.** That is the tenfold gap in DuckDB, whose relation also holds the decoded rows in memory. It needs a new frame that clients ask for, positions that count hidden rows, and an anti-join on `file_row_number`.
- **`get` decodes every column of a row group.** Testing the key first, or using the cache of keys, would cut most of that.
- The history check's run that judges waits once had a checkpoint of 10.5 s, on a busy machine, where 10 s is allowed. The keyed tables add about 8% of its calls, and I did not separate the two causes.
- The burst of 2,000 on three nodes, and a comparison with Paimon on one machine on one day.
- The bench's whole jobs take no keyed table, and it has only the rule "last". The history check leaves keys out during upgrades.
- `_delete` shows as a column of nulls in every scan.
