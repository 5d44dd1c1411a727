# K129: a cold restart stalled for 25 to 44 s (partly mended)

**Found by** the `cold-restart` benchmark. It was repeated at a third of the size, as deployed, with three nodes, the store and the load on six cores, and each thread's time was sampled.

**Cause.** No lock or timer was found: the cores were full from the start until the backlog was gone. But part of the work was needless. Two seconds after its port opened, each node began its warm-up,
which plays bursts against a scratch node at the priority of real appends, and then touches the whole heap. It ran for 24 to 30 s, and the last tables wrote again about 3 s after it ended.

**Fix.** A node that starts with tablets warms up only once it has neither lagged nor been short of row memory for 10 s. In the simulator, [sound nodes were also emptied](k128-sound-nodes-were-emptied.md) afterwards.

| build | longest write gap, less the outage of 10 s | checkpoint p99 |
| --- | --- | --- |
| before | 49 s with a profiler on, and 32 s without | 49 and 35 s |
| after | 26 and 29 s | 26 and 30 s |

Runs on this shared machine differ by about as much as the gain.

**What is left is speed.** Of the 26 s, about 5 went to starting the JVMs, 4 to the replays, 8 to handshakes and 9 to storing and packing the backlog, all in code that was not yet compiled.
The aim of 10 s is still missed, and `KnownStarvationTest` keeps its expected failure.

**Test.** `WarmUpTest.aRestartedNodeFirstWorksOffItsBacklog…` holds the wait. It calls a new method, so only the benchmark shows the old behaviour.

**Cost.** A restarted node is warm 10 s later, or more.
