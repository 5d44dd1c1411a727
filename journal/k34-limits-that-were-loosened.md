# K34 and K36: tests that had been loosened, deleted or skipped

**Found by** a model-run reading of the tests' history.

| test | what had been lost | now |
| --- | --- | --- |
| `ScaleTest`, `PlacementTest` | 2 to 4 shards a node, when the mean was 3, became 2 to 7 | Each node has 0.75 to 1.2 of its share of the hash space, which is stricter than either. That needed the split of a shard that is too wide to move, which had been set aside untested |
| `PlacementTest` | A full node is given nothing | Back: see [K16](k16-one-survivor-takes-every-shard.md) |
| `IsolationTest` | A cut between busy survivors is acted on within 35 s | Back, with the same limits. Any lag of 400 ms had excused silence for ever, though it only makes pings late. After 24 s only a lag of 2.4 s does |
| `LoadedPlacementTest` | It passed only on its own seed | The seed now sets the world too, and `-Dseeds` runs any number |
| `routing-frozen-seed` | 700 ms became 2,000 | Back, with no help from the transport. Both clients try a second URL after 700 ms |
| `routing-lost-request` | An owner that never answers, within 11 s | Replaced. A call can now be lost only with its connection, so `routing-lost-connection` and a case of the simulator's `ConnectionTest` hold that to 11 s |
| `test_a_slow_store` | A retry signal | Left as it is. With the old line put back it waits in vain: writers are held by credit, and a small append is served. The bound on memory that replaced it is the promise |
| `test_backlog` | Batches of 1 MiB | They were back already, as a test of their own |
| seeds | At most four nodes | Every twentieth has 7 to 15 |
| `frozen-owner` | It passed with an owner that ignores a rival's claim | A third case wakes the owner with no peer alive and no ping waiting, so that only the log can tell it |
| `SharedPlansTest` | A reader never shares a look-up that began before it | Back, in `SharedLookUpsTest` |
| `StuckRequestTest` | Skipped on MinIO | It cuts a relay in front of either store |

**Not put back.** A client's own timeout of 10 s for a call on a sound connection. A seal cannot join an earlier copy of itself, so on a slow shard it would never end,
and under overload each copy adds to the queue. The node's deadline of 30 s covers that.

**A flake on the way.** `frozenWithItsFilesOnTheWire` once waited for ever for the owner's next log write. The likely cause: the write before it had passed the gate, its reads of the log were held, and so
it never ended. Those reads now pass.

**Cost.** Up to an eighth more shards in a large cluster. A client whose first handshake takes over 700 ms opens a second connection. In a cluster of four or more, a cut still waits while most nodes lag.
