# K14: the JDK's optimizing compiler turned a local variable into null

**The symptom.** In a change that was never released, a WebSocket was sometimes closed for no reason. The node logged that at debug level, so
[nobody saw the cause](k14-k15-failures-that-never-came-back.md): a `NullPointerException` on a local that had just been assigned a new buffer.

**Counted runs** of that change's `CrowdedNodesTest`, on Temurin 25.0.3, a new JVM each time:

| code | flags | runs with the exception |
| --- | --- | --- |
| 6928d7d3 | none | 12 of 12 |
| 6928d7d3, in turn with those | `-XX:-ReduceAllocationMerges` | 0 of 12 |
| today's, with a higher limit on connections | none | 0 of 12 |

**The cause.** `-XX:+TraceDeoptimization` showed the moment. Compiled code had done without two buffers, a view and its slice, and on leaving that code the JVM
made only one of them. A slice's `att` field is either its parent or its parent's `att`, so the view was both a local of an outer frame and one arm of a merge in an inner one. When
the merge takes its other arm, the object is not made, and the local is null. `JvmTest` does that in ten lines, and fails every time without the flag.

Two earlier tries showed nothing: a loop over slices, and the real socket class fed by hand. I had guessed that the local itself was the merge. Reading the trace was quicker than either.

**Who is exposed.**

| JVM | the ten lines |
| --- | --- |
| OpenJDK 17.0.15, 21.0.10 | right. They lack the optimization, which came in 22 |
| Temurin 25.0.3 | null |
| the same, with the flag, or without escape analysis | right |
| the same, with a node's trap limits | right, but only because this branch is then compiled. Code is left for other reasons too |

The pattern is ordinary Java, and a null that is only compared would throw nothing. So avoiding it in our sockets would prove little, and the flag is in
`jvm.options`, the tests and the simulator's script. A library cannot set it, because it is not manageable at run time, so the Java client's manual gives it.
An exception on a client's socket costs a reconnection and a resend, and no rows. The flag's cost was not measured. The fault has not been reported upstream, and JDKs 22 to 24 were not run.

**So that the next one shows,** a socket that fails with an exception that no network or peer can cause is logged as a warning, in nodes and in the Java client.
