# N2: A node on a copy of the bucket joined the live cluster

**Found by** independent model-run tests of the log and of the operator's tools.

**How it showed.** In a restore drill, production's rows were acknowledged into the copy, and the copy's into production.

**Cause.** The copy's claims and heartbeats name the original's addresses, and [any answer from one was believed](n1-stranger-at-a-reused-address.md).
The first reading of a heartbeat also counted as life, so a copy routed its clients to nodes that it could not even reach.

**Fix.** The copy has the original's id and its runs, so neither proves anything. The proof is mutual: the original never finds the
copy's run in its store, and says so, whereupon the copy counts it dead and ignores that run's heartbeats. A refusal counts only after
the node has stored its own heartbeat once more, or one failed write would make it take every shard. A heartbeat must be seen to move before it counts as life.

A client has no store to look in. Routes now list the runs of the live nodes, and a `hello` with none that the client knows is put to
up to three nodes that it does know.

**What cannot be done.** If none of those answers, a copy at the original's addresses looks exactly like a restart of every node, or like a move to
another endpoint, both of which a client must follow. Everything that it could compare has been copied. The manual says not to do that.

A second look found no fix either. Starting a copy where the original stood is the very act by which a cluster is moved or restored. The bytes in the store, the
processes and their answers are the same whether or not the operator means to go back to the original later, so no rule of a client's can follow one and refuse the other.

| a client could compare | why that fails |
| --- | --- |
| a secret or a counter in the store | It is copied. A copy of a stopped cluster lacks nothing |
| the offsets that it was acknowledged | It does: a copy that lacks them answers `offset_gap`. A current copy has them |
| the store's endpoint | It would refuse every move, and nodes that each have a gateway. It would miss a copy behind the same name |

None of these was built. `test_known_copies.py` shows the fault, as an expected failure.

**Tests.** `StrangersTest`, also with heartbeats that are replicated into the copy, and `test_lineage.py`. The script that starts a staging copy
passes. The drill's script still reports a fault, wrongly: it appends a row to the copy, and then expects the copy to be unchanged.
Its own output shows the right result: no table was wrong beside the original, no row reached the original, and the copy afterwards
held its own rows and the new one.

**Cost.** A node that can learn of a peer only through the store waits for one more heartbeat. After a restart of every node, each client
opens up to three more connections, and may wait 2 s for them.
