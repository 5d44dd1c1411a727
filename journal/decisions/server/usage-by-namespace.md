# Usage is counted where it happens, and stored by each node

## The problem

A platform team could see the cluster's bill and its busiest tables, but not who had caused what. `top` gives rates over 30 s, and forgets them.

## Where the counts live

Only the last was built.

| option | verdict |
| --- | --- |
| Counters in `/metrics` alone | A label for each namespace has no bound, and a command could only say "since each node started". Nodes restart every few minutes |
| In the shard's state | Exact for writes. But scans and requests happen on any node, and would need log records of their own |
| **Each run of a node overwrites one object for each day** | One PUT a minute for a busy node, and one in half an hour for an idle one. No two processes write one key, so nothing needs a fence. A kill loses a minute |

A call takes the live nodes' figures from them, and the rest from the store, so it shows a write at once. A month of a cluster that restarts a node every five minutes is 9,000 objects to read. Nothing joins them yet.

## Each figure

- **Rows written.** Each tablet's meter of rates points to its namespace's sum, so an append adds two numbers and looks nothing up. The owner takes the sums once for each log object, and throws away those from its replay. So a standby's copy and a repeat never count.
- **Requests.** The store's client reports the key of each attempt. A table's folder is a hash, so a node learns whose it is when it uploads or scans there. I thought of estimating from merges and versions, but that misses maintenance and retries, which are what surprises people.
- **Logs and packs** are shared, and listed so. Any split would be a policy, and a log is written at its beat whoever writes to it.
- **Bytes held.** They are in each table's metadata file, not in the shard's state. Adding them there would have touched every commit and left old tables without. So a shard reads each version's totals once, when asked. The first call on 30,000 tables is 30,000 reads, or a cent.

## What is left

The cost on the append path is argued from the code, and was not timed. Files that only history needs are not in what is held, and neither are stock readers' requests.
