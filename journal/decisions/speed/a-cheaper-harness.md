# Two costs of the harness in a burst

The load's cores were full during `burst-then-read`, so I profiled a quarter of that workload on two crowded cores.

| process | what the profile showed | change |
| --- | --- | --- |
| the load | 17% of its CPU in the burst was the kernel clearing pages for a growing heap | It takes and touches its heap before time 0 |
| the blob service | 15% was creating a file for each object over 64 KB, under one directory's lock, mostly to skip inodes that were freed lately | Objects under 1 MiB go into shared segments, written by the requests' own threads |

**Neither was timed by itself.** The blob service's cores were still full for part of three `dense` bursts in six afterwards, which they had seldom been before.
Nodes now send more bytes in less time, but the second change also holds each body in memory and copies it once more, so it may have cost more than it saved.

## Two suspects for the missing gain

Three nodes showed no quicker burst after [the work on cores](cores-in-a-burst.md). Taking out its limits on inlining and its bound threads changed nothing that three runs could show. Times are in ms.

| checkpoint p99 | with them | without |
| --- | --- | --- |
| `dense` | 1,818; 1,749 | 1,940; 1,689 |
| `dense-kill` | 2,908 | 3,299 |
