# Restoring one table into a running cluster, through the front door

A table that was dropped by mistake could only come back with a whole new cluster.

| option | verdict |
| --- | --- |
| copy its files into the cluster's bucket, and have the home adopt them | not built. It copies no row twice and keeps stamps. But the orphan sweep goes by each epoch's ledger, so foreign uploads need a lease that outlives owners, and packs would have to join several shards at once |
| let the node read the backup | not built. Nodes would need the vault's keys, and would fetch URLs that a client names |
| **read the rows in the command, stage them, and commit once** | chosen. Staging already has atomicity, fencing of rival runs, and the cleaning up of abandoned ones. The price is that one node encodes every row, and that positions are lost |

Rows alone were not enough: a job that opens its stream on the restored table would find no cursor, and send everything again. Cursors could be set through ordinary
calls, but offsets and commit numbers could not, so there is one new record, `adopted`. It comes before the rows, so that a job which starts too soon resumes rightly. It only
replaces names that nobody has opened, and never moves one back. That lets a second run use a newer backup, and makes a late copy from the first harmless.

It stays a command, with no HTTP call or client method. Over HTTP a node would read the backup, which the second row rules out. A client would need the store's client and the readers of every stored format.
