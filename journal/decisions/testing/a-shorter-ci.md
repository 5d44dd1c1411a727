# A shorter run of all the tests

*Why did CI take 33 minutes, and what shortened it?*

## The problem

The list of slow suites was written by hand, and lacked 43 of 78 acceptance files. Those started last, and were never divided. Four runs of Maven each compiled the product again before any suite began.
Sixteen suites ran at a time, whether or not cores were idle.

## What each change gained

| change | measured |
| --- | --- |
| One run of Maven builds every jar, and suites wait only for the step that they need | The build took 163 s from a fresh checkout. The jars now take 22 s and the launcher 62 s more, beside the simulator and the linters |
| Short-lived test nodes run without the optimizing compiler | Nine acceptance tests took 104 core-seconds, against 172 |
| The run records each suite's time, which orders and divides the next | Not timed alone. No long suite is left for the end: the last minute has only suites of seconds |
| More suites start while cores are idle | Not timed alone. With a margin of three cores, 7 to 8% stayed idle, so the margin is two |
| Releases 0.2 and 0.3 are no longer built and run | Their two upgrade files were listed at 510 s. Fixtures that those releases wrote stand in |

With parts of 180 s and a margin of three cores, a fresh clone took 1,121 s and 30,300 core-seconds on 32 cores. That included one test that waited 180 s and failed, through [a real fault](../log/a-marker-names-no-claims.md).
Acceptance tests were 15,700 of those core-seconds, Java's unit tests and the simulator 5,000, and the history check 4,700.
Each part starts its own JVM or cluster, so parts are now 300 s.

## Flags for test nodes

The same nine tests ran four ways, side by side on a busy machine.

| flags | core-seconds |
| --- | --- |
| as deployed | 172 |
| no replay of the training, and two compiler threads | 150 |
| and higher thresholds for compiling | 132 |
| no replay, and only the quick compiler | 104 |

I had expected the second line to halve the cost, as [an earlier measurement](tests-in-tiers.md) of idle nodes suggested. It did not, since a node under test soon compiles the same methods by itself.

The last line was chosen, though that entry had refused it, because the optimizing compiler once lost a local variable. So the tests in which a node works long enough to be optimized keep the real flags:
the history check, the scenarios, every Java test, and ten acceptance files that set `DEPLOYED_JVM`.

## What failed

A first attempt to time the old run, at a low priority beside other work, finished 31 suites in 17 minutes and was stopped. The 33 minutes are from the last release's own CI.
With a margin of two cores, 29 suites ran at once, and a node could not start a thread: each had 444 on 32 cores, and the machine has 32,768 process ids.
Short-lived nodes now size their pools for eight cores, at most 24 suites run, and no extra one starts once three fifths of the ids are taken.
The runner's first version hung, because a loop's variable was not local and overwrote the name of the step that was running it.

## What is left

The cores are over 90% busy, so only less work helps now. The simulator's JVMs each warm up anew, and most fault tests still start a cluster of their own.
