# One history run has cores of its own (K157, K159)

*How can CI judge waits while every core is busy?*

An independent model-run reading of the tests found that `--busy-machine` excused nearly every second of every wait, and had hidden a stall of 15 s. It also turned off the bound on late uploads.

**Choice.** `history-run-1` starts first, bound to eight cores by `taskset`, and has no excuse. Suites that start meanwhile are bound to the other cores, and fewer run at once.
With 8 to 15 cores, or no `taskset`, it runs alone before the rest. A smaller machine keeps the excuse, since the load itself crowds it.

**Why eight.** On four cores the load used them all, and the longest wait was 8.3 s of the 10 allowed. With backups and a build beside it, it was 11.6 s.

| option | why not |
| --- | --- |
| all three runs on cores of their own | 24 of CI's 32 cores for seven minutes |
| a higher priority in place of cores | It needs root, and the other suites' timing would then depend on this one |
| a run alone after the rest | Seven more minutes |

**Cost.** Three more of sixteen slots for seven minutes, or about 80 s. The runs with backups and with an upgrade add about 35 s.
In return, earlier releases are now built beside the main build, and not while suites hold slots and wait for them.
