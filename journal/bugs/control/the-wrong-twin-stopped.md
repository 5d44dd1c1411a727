# A sound node gave way to a dead or a wrong twin

**Found by** a model-run reading of [the rule for two nodes on one address](two-nodes-on-one-address.md), as two leads. No release has that rule.

**How it showed.** Both on real processes, and in both a sound node exited with status 1.

1. An idle, lone node was killed and replaced. A proxy let four of the dead run's heartbeats land, each just before the new run looked.
2. Of two nodes on one address, the address led to the younger, but a load balancer sent calls to both. The younger stopped.

**Cause.** A heartbeat that moved was taken for a process that runs. And a client's call counted as much as a peer's ping, though only peers are sure to come by the address.

**Fix.** A node that has a twin in sight says so in its heartbeat, with whether it is being pinged. A node stops only for a twin that says so, which a run that died before it began cannot.
Clients' calls do not count against a twin that is pinged. A twin that was forgotten is counted from the start again.

**Wrong guess.** That the wrong twin fails `/readyz`, and so leaves the load balancer. It passed at every look.

| rejected | why |
| --- | --- |
| Count only pings while there are live peers | The wrong twin may count its peers as dead |
| Name the twin's run in the heartbeat | Three on one address can each see a different one |

**Tests.** `StallTest.aLoneNodeOutlivesTheLateHeartbeatsOfItsLastRun` and `soIsOneThatALoadBalancerStillSendsCallsTo`. Both failed before.

**Cost.** One optional field in the heartbeat. Nobody gives way to a twin that can write the store but not read it.

**What it leaves.** With no peers, and clients that call both or neither, the younger stops, wherever the address leads. A run of the last release says nothing of twins, so its late heartbeats are still believed.
