# N1: Two clusters became one when a node of one took an address of the other

**Found by** independent model-run tests of the history, the log and the operator's tools.

**How it showed.** A node died, and a node of another cluster started at its address. Rows were acknowledged into the other
bucket, and sound shards were then refused for good. Two `dev` folders that had used one port were enough.

**Cause.** An address was all that named a peer. `Membership` believed any status that came from one, `Directory` routed by it,
and `Witness` stored the stranger's log positions as marks. Clients likewise believed any `hello`.

**Fix.** A connection carries nothing until an `Admission` has passed it.

- Between nodes that is `Trust`: each reads the other's run from a heartbeat in its own store, and says so. A process that fails
  counts as dead, so its address's shards are taken over. The warm-up's scratch node is a stranger like any other.
- A node of the last release cannot answer that, and is admitted once its heartbeat has moved. Before that its pings and calls
  are refused, since it would believe any status that it was given.
- In both clients it is `Lineage`, which keeps to the first cluster id that it sees. Scans are plain requests, and name the run that they are meant for.

**A bucket that already holds a stranger's marks.** A mark is an empty object, so nothing tells a stranger's from one that shows a
real loss, and a node must go on refusing the shard. `accept-loss` opens it again. The log is whole, so no row is given up.

**Tests.** `StrangersTest` in the simulator, `ReusedAddressTest` on sockets, `LineageTest`, `test_lineage.py`, and
`test_evidence.py` for the marks, which shows the way out and needed no fix. All four scripts pass, and so does the history check through a rolling upgrade.

**What went wrong on the way.** The first scenario gave a new client the stranger's address as a seed, and it met the stranger first.
No client can tell which of its seeds is meant. The changed timing also failed `aKilledOwnersShardsAreRoutedElsewhereWithinMilliseconds`:
a connection that broke under a ping was pinged again only after a pause of 12 ms. A ping that is due now goes at once.

**Cost.** Each pair of nodes reads a few heartbeats when one of them starts. During a rolling upgrade an old and a new node may need
3 s to admit each other. A client whose cluster is replaced by another at the same addresses now waits, as for a cluster that is down.
Nodes and clients of the last release are not protected.
