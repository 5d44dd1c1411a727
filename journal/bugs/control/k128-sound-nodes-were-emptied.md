# K127, K128, K133, K137: sound nodes were emptied, and a broken one was spared

**Found by** benchmarks of 24 and 30 real nodes. After a shortage of CPU, kills or a doubled load, shards kept moving, claims were lost, and appends waited for a minute.

**Cause and fix.** The placer took a full node for a broken one. A minute's amnesty damped that, and spared broken nodes too. It now [goes by the rows that a node stores](../../decisions/control/full-or-broken.md).

**Tests.** Three in `CascadeTest` require that no node is emptied, and that the cluster recovers, after a crawl and after restarts of a third and of all. Their scenarios missed that before.
`ReadyTakersTest.aNodeThatStaysSlowWhenTheOthersRecover…` was an expected failure.

**Not shown.** Nothing was run on 24 or 30 real nodes, for lack of cores.

**Still open.**

- K127: while all nodes crawl they store only 30% of their load, and the control 31%. So moves are not the cause of that. See `KnownStarvationTest`.
- K133: the cluster now recovers, but not always within 40 s. One seed took 40 s, and 55 after unrelated changes, so its expected failure now asks that of eight seeds.
- K137: a node that is slow only under load gets shards again after 38 s, then after 5 minutes, then after 41. Only shards can show such a fault, and a longer first rest would only move the test's mark. See `KnownHandicapsTest`.
- K131 has another cause: no shard moves in its test, and other tables still wait 7.4 s. No fix was tried, nor for K134 and K135.
