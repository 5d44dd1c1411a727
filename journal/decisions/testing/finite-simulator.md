# A simulator with finite cores, links and connections

Real clusters collapsed under overload and slow nodes, and an earlier fix was lost because no test held it. The simulator could not show
why: work was free in it, so being late never made more work.

## The design

- A task's code runs at once, which tells what it costs. Its thread then works that off in slices of 1 ms, by Linux's weights, and its
  messages and timers leave only afterwards. So the product needs no hooks: the simulated network, store and lake do all the charging.
- Frames pile up unread while a socket thread is late, and one read takes them all, as in a real node.
- One simulated job stands for ten. What grows with the jobs costs ten times its price, and pings and store requests cost their own.
  A run of six nodes takes 3 to 15 s.
- The checks at every step read a whole table for each log object, so the rig leaves them off and reads every table at the end.
- Runs without hardware are unchanged: three seeds gave the same traces, and seeds 1 to 30 the same 4,817,392 steps.

## Fitting the prices

Both sides ran the code from before the fixes for overload, placement and buckets. Each simulated figure is seed 1.

| | real, small nodes | first prices | final prices |
| --- | --- | --- | --- |
| capacity, in normal loads | 3.5 to 4 | 2.3 | 3.4 |
| calm burst, p99 | 2.1 to 5.3 s | 3.8 s | 2.7 s |
| twice the capacity | stores a third to a half of it, not back | 0.76, not back | 0.45, not back |
| all crawl: served; claims lost | 2 to 24%; 8 | 16%; 0 | 34%; 16 |
| the same with `failure-timeout=10s` | 60% | 21% | 44% |
| one crawls: its tables served; their burst | 34%; 23 s | 62%; 21 s | 41%; 26 s |
| lossy link: append p99; burst | 29 s; 16 s | 25 s; 15 s | 26 s; 15 s |
| narrow bucket: served | 0% | 2% | 2% |

The first prices came from a real node's CPU under its normal load. That was a wrong guess: a real node gets cheaper as it gets busier,
and with those prices the simulated one had far too little capacity. The final ones are lower, and add a price for waking an idle core.

## Where it is not true

- A simulated node is about 45% busy under the normal load, and a real one 74%.
- Nothing models the collector, the compiler, the store's connections, TCP's windows or the clients' CPU.
- `Door` is a model of the server's limit on connections, and must be changed with it.
- A calm run of 30 nodes took 140 s on a busy machine, and 3.3 GB. With 300 nodes and `-DbatchBytes=30`, two tries were stopped after 9 and 6 minutes,
  before the shards had settled. The second had reached 4.9 GB. Most stack samples were in the nodes' own
  membership, directory and status code. [A later try](../control/many-small-nodes-in-trouble.md) showed that they were only slow.
