# The optimizing compiler stays at nice 10: under SCHED_IDLE it stops the whole node

**The idea.** Once a node is warm, give its optimizing compiler only the cores that nothing else wants. In [6928d7d3](a-one-second-burst.md) that took
a burst's p99 from 1,287 ms to 1,214. The open question was a starved thread that holds up a safepoint, on cores that other programs keep full.

**The test.** A JVM on two cores ran `javac` in a loop with a small young generation, so that it both compiled and collected all the time. Busy loops shared its
cores. The two policies ran side by side for 25 s, and changed cores after the second row. These are the longest waits to reach a safepoint, in ms.

| busy loops on each core | nice 10 | `SCHED_IDLE` |
| --- | --- | --- |
| 1 | 42 | 419 |
| 3 | 64 | 8 |
| 1 | 32 | **1,743** |
| 2 | 18 | **1,712** |
| 1 | 19 | 901 |

A thread that slept 5 ms at a time saw the same stalls. My reading is that the compiler is sometimes preempted while it is inside the VM, and then waits for its next turn, with a weight of 3 against 1,024.

**The decision.** A node counts as dead after 1.2 s. A gain of 6% in fair weather would make nodes depose each other just when cores are short, so it is out.
An unprivileged process cannot take a thread back out of `SCHED_IDLE`, so it cannot be used only during bursts either.

One run of a real node beside one busy loop a core showed nothing, with a longest wait of 10 ms, but it had only two safepoints after its warm-up. That is also why 36 earlier runs on cores of their own looked safe.

The design is the commit "Leave the optimizing compiler only idle cores once a node is warm". Not tried: confining the compiler's threads to one core, which can be undone and starves nothing.
