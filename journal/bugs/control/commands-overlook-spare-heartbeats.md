# Commands overlooked the heartbeats in other buckets

Found by an independent model-run test of the operator's tools.

**How it showed.** The first of two buckets was put back alone. Nodes refused its shard as short, but `verify` said `sound`, `table locations` gave
the old version, and `accept-loss --restored` took the pair for a whole backup.

**Cause.** Heartbeats gained copies in other buckets, and only nodes learnt to read them.

**Fix.** `Evidence` and `verify` read every copy. That costs a listing for each bucket.

**Test.** `SpareHeartbeatTest`.
