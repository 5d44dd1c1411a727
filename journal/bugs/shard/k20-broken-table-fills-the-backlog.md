# K20: a broken table that was still written to stopped the healthy ones

**Found by** the simulator, which then avoided the case, and shown on real nodes by an independent model-run test of the limits.

**How it showed.** The store refused one table's data files. Its 48 tablets each stayed under `tablet-backlog`, together they passed `node-backlog`, and every
table on the node got `busy` for good. Rows that waited for a lost bucket did the same to `row-memory`. With `node-backlog` below `merge-size`, even a healthy
table stood still until its merge age.

**Cause.** Past a node's limit everybody was refused, whoever had filled it. And nothing merged the rows for which a writer was refused.

**Fix.** In `Backlog`:

- Past half of `node-backlog`, a tablet is refused if its passes fail, or if its table holds more than is still free. One table gets half at most.
- A refused tablet is sealed at once, and one with no unmerged rows is never refused for the backlog. So a healthy table moves on however many are broken.
- Past half of `row-memory`, shards whose bucket is silent are refused. What they hold counts for three quarters of it at most.

A limit for each table alone would not have done: a lost bucket breaks thousands at once, and batches in flight overshoot any limit.

**Tests.** The three of `FullBacklogTest` fail without the fix. `TheRestFinishes` has lost its exception, and the simulator now breaks tables and buckets in runs with tiny limits too.

**Cost.** A single table can use only half of `node-backlog`. The backlog can pass its limit by one round of batches for each tablet. While a bucket is
lost, rows can take a quarter more than `row-memory`.
