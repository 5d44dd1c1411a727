# N152: Late heartbeats made a starting node call a sound bucket a copy

**Found by** an independent model-run test of the log, in a run of random faults.

**How it showed.** After writes to the second bucket had been landing 20 s late, a restarted node exited, saying that its own stopped run was alive on another first bucket.

**Cause.** A stopping node deletes its heartbeats. Its late ones then landed one after another in the second bucket, and the first had none. That is exactly how a running node looks when the first bucket is a copy.

**Fix.** A node with several buckets deletes its heartbeats only if none of their writes has failed lately, or is still under way. Otherwise they stay, as a killed node's do, and show that the buckets agree.
The finder proposed to believe only a run that answers at its address. That would accept a true copy whenever a firewall parts a drill from production.

**Test.** `test_heartbeats.py` lands held heartbeats one at a time, and failed with the finder's message before the fix. The finder's script passes.

**Cost.** A node that stops within minutes of trouble with a bucket is counted as dead, and not as gone, until its heartbeat expires.
