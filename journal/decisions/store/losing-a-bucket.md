# A node that can read a bucket but not write to it

*What if one node cannot write to a bucket?*

## The problem

A node gave up its shards when a bucket [did not answer it](../testing/bugs-found.md#a-node-that-lost-one-bucket-kept-that-buckets-shards).
A key that loses `s3:PutObject` is still answered, and each refused log write is even followed by a read that succeeds. So
the node looked well, and its writers waited for as long as the fault lasted: five simulated minutes, when the test gave up.

## Options

| a node gives way when | against |
| --- | --- |
| its writes have failed for 3 s | If nobody can write, as when the store is full, every node leaves service, and the other buckets' shards with them |
| one log write has stalled | It cannot tell when to take shards back, so they would go to and fro |
| its writes fail, and a peer's probe succeeds | When an outage ends, the peer may be the first to notice. 60 outages of everybody's writes caused 44 and 99 needless takeovers, in the two cases of `LostBucketTest` |
| **the same, and it then fails once more** | One more request, or 1.2 s if the bucket is silent. The same outages cause no takeover |

The probe has to be a real write. A put-if-absent of the existing `stripe` object would have needed no new key, but a full
store may answer 412 before it looks for room. Reads are followed in the same way, since a node that cannot read can
neither take a shard nor commit to a table whose metadata it has not cached.

On three processes with S3's delays, where a proxy answered one node's PUTs with 403, all of 16 tables had taken a write
after 5.5 s (`RefusedWritesTest` with `-Dscenarios.full=true`, one run on a busy machine).

## What it leaves

A policy that refuses some keys, or a proxy that refuses large bodies, lets heartbeats and probes through. Such a node
keeps its shards.
