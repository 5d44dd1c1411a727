# A node takes a new endpoint only on proof, or on its operator's word

**The problem.** A byte copy of a cluster has the original's id. Started for a drill at the original's addresses, it took the clients' rows, and they were missing when the original came back.
Nodes recorded their endpoints only with several buckets, and refused only a mix. And `bucket-moved=true`, left in a file, turned even that off at every start.

| option | verdict |
| --- | --- |
| Refuse every new endpoint until a command declares it, and delete the echo | The least code, and it would refuse a two-way replica too. But each node may have a route of its own, such as a local proxy or its nearest MinIO server. Those clusters follow 0.4's manual, and would no longer start |
| Put the endpoint in the id that clients check | Nodes with different routes would look like different clusters |
| Reach the recorded endpoint, and compare | A drill's node would send its keys to an address that it read from a bucket |
| **Record endpoints for every cluster, and admit a new one by the echo or by name** | Chosen |

The echo already proved a new route to some of the buckets: the newcomer writes a call through it, and a running node repeats that. It now serves a cluster of one bucket, and endpoints that are all new.
A node listens twice a second for its first ten seconds, since nodes with routes of their own mostly start together, and then every five. That is one more GET every five seconds for a cluster of one bucket.

`bucket-moved` now names the endpoint, so it says nothing about any other, and `true` says nothing at all. A setting was kept in place of a command, because it fits a deployment that only restarts nodes.
A local cluster gives it for its own nodes, since its directory holds the store and its ports may change. Commands may still read a whole copy, which takes no client's rows.

**What is left is assumed.** A copy behind the same endpoint has nothing to tell it apart. Buckets that are replicated both ways pass the echo. A race of put-if-absent between the two routes would catch slow replication,
but would pass quick replication, so it could prove nothing. They are a store whose put-if-absent is not atomic. A cluster of one bucket has no record until a node of 0.5 has started on it.
