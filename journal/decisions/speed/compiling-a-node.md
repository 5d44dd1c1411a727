# A node's code is optimized before its first burst: less inlining, and a better training run

## The problem

A minute after its load began, the optimizing compiler was still a node's largest single cost: 0.7 cores over two nodes of two cores. It had used about 40 core-seconds by the
first burst. Yet a sixth of that burst's Java samples were in code from the quick compiler.

A compiler log showed why. Of 20,000 compilations, 13,000 were at tier 2, which has counters and no profile, and only 1,300 at tier 3. JDK 25 replays its training run. A method that was
optimized there is optimized again from the recorded profile. **Any other is taken for lukewarm, and waits 250 times as long** (`Tier2ProfileDelayFactor`). The training run lasted
nine seconds, so its compiler never reached most of what it had been asked for. That reading is from the log and the flag's description, and not from the JVM's source.

## What each change gains

`third --deployed` with its burst at 40 s, on four cores of a shared Zen 5 machine. Runs marked * shared two of those cores with the load, [by my mistake](cores-in-a-burst.md#wrong-guesses),
which makes all their CPU figures higher. So compare only like with like.

| each row adds to the one before | optimizing compiler before the burst, core-s | in the last 10 s before it, cores | quick compiler in the burst, ms | the burst's Java samples in unoptimized code |
| --- | --- | --- | --- | --- |
| as it was | 32; 29; 40* | 0.06; 0.09; 0.12* | 82; 101; 79* | 17%* |
| less inlining (with the JVM's own trap limits, which alone gave 42*) | 18* | 0.05* | 106* | not profiled |
| training for 16 s, with lower thresholds | 23; 19; 29* | 0.09; 0.05; 0.09* | 50; 47; 42* | 9%* |
| 21 practice bursts, not 5 (and 15 s of training) | 26 | 0.05 | 36 | not profiled |

Tier 2 code reports to the JVM only at every 2,048th call, so 500 practice checkpoints never got their methods optimized. The real burst did, and the compiler then ran for 850 to 950 ms
in and just after it. With 2,100 it ran for 450. A lower `Tier2InvokeNotifyFreqLog` would do the same, but for every node, however small its cluster.

I feared that less inlining would lower a node's highest rate. `scripts/trouble small-batches`, once each, with the new training:

| | rows a second | cores | of which the compiler |
| --- | --- | --- | --- |
| the usual inlining | 308,000 | 3.83 | 0.84 |
| **less** | 345,000 | 3.19 | 0.05 |
| less, and the JVM's own trap limits | 350,000 | 3.48 | 0.21 |

That run lasts 30 s. A node that has run for an hour was not compared, and may be a few percent slower than before. `large-batches` was not run.
[On three Zen 3 nodes](cores-in-a-burst.md#on-three-nodes-no-gain-shows) the steady cores did not fall, and these flags were not timed alone there.

## Left as it is

The trap limits of 0 cost some intrinsics. With the JVM's own limits, a burst threw away nine optimized methods, `SslHandler.wrap` among them, and steady CPU was the same within the noise.

The price of all this is six seconds more for a build, and 3.5 s more of warming up on four cores. A node that has already taken 10 s stops after its fifth burst.
