# A node earns its load

## The problem

A rolling restart under the reference load stalled writes for 6 to 14 s. A restarted node reported ready as soon as its port opened. The next node then
stopped, and the empty, cold node got nearly all of its shards and half of its connections, while its own warm-up ran beside them.

## The design

- A node reads the heartbeats before it binds its port. If other nodes hold the newest claim of every shard, and the cluster is busy, it warms up first.
  It stops early if one of those nodes drains, restarts or falls silent.
- It reports ready once the placement has settled and it has caught up.
- One state, catching up, holds back the chores that a takeover used to start.
