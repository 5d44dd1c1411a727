# A client waited for ever when another cluster had taken its addresses

**Found by** an independent model-run test of the fix for [N1](../control/n1-stranger-at-a-reused-address.md), which brought it in.

**How it showed.** After `dev` was started on a new folder, a notebook's next call never returned, and nothing was printed.

**Cause.** A stranger counted as a node that is down, and a cluster that is down is waited for without bound.

**Fix.** Once a stranger has answered and the client has no connection to its own cluster, the connect timeout runs. If none of its own nodes answers
in that time, its calls fail with the cause. Failing at once was rejected: one reused address during a restart of every node would end every job.

**Tests.** `aCallFailsOnceOnlyAnotherClusterHasAnsweredForTheConnectTimeout`, and its like in `test_lineage.py`, failed before the fix.

**Cost.** A long outage now fails calls if a stranger sits at one of the addresses meanwhile.
