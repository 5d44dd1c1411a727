# Who gets the cores in a burst: handshakes first, passes on every core, and the compiler last

## The account

A throwaway build timed each step of each checkpoint, and a sampler read each thread's CPU every 150 ms. The load is `third --deployed` with its burst at 40 s, on four cores of a shared Zen 5
machine. The load and the store had four more. This is one run with everything below, [the compiler's changes](compiling-a-node.md) and [the held seal](a-checkpoint-in-one-call.md).

| step reached, ms | median | p99 |
| --- | --- | --- |
| first TLS message | 75 | 186 |
| seal arrives | 194 | 275 |
| file and metadata made | 448 | 614 |
| four PUTs done | 550 | 769 |
| client has its receipt | 664 | 934 |

The cores are full for 600 ms, and the store's tail adds 300. So 0.8 s needs the cores to be done by 500 ms, which is 400 core-ms less than these 2,400:

| passes | steady load | handshakes | uploads | sockets | the loop | metadata | compilers | collector | cache | idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 570 | 440 | 420 | 270 | 120 | 115 | 100 | 115 | 75 | 65 | 80 |

Half of a handshake is RSA and a third the key exchange, and half of an upload is the kernel. Nothing else has a part over 2% that could go. On a Zen 3 machine, which lacks the instructions for
quick RSA, three nodes took 7 to 9 ms for a checkpoint where this one takes 4. **There 0.8 s is out of reach of tuning.**

## What was built

**Handshakes go before passes.** A job that is not greeted in 700 ms dials a second node. On two nodes of two cores, 667 jobs caused up to 1,180 handshakes, counting those of ingest jobs that left a slow node. So lateness made more work.
That limit is what gets a job past a frozen node, and stays. Instead a worker answers up to eight waiting handshakes before each slice. Appends still come first, and a flood of connections cannot stop packs.
The p99 of handshakes answered went from 332 and 403 ms to 203, 252 and 251.

**A warm node binds a worker and a handshake thread to each core, and lowers the compiler to nice 15.** A low priority counts only on a core that is shared. In one pair of runs the compiler had 231 ms of the burst's
first 600 without this, and 156 with it, and the p99 showed nothing (916 and 984). It matters when the compiler is behind: on two small nodes it had 109 ms in each 150 before a burst, and about 4 during it.
This is thin evidence, and it is the first thing to take out if bound threads cause trouble. Safepoints on crowded cores were [measured](idle-compiler.md) at nice 10 only, where the longest wait was 64 ms. By weight, nice 15 triples that.

**A pass reads its cached ranges in one visit to the disk's threads.** Each range had woken two threads, while a third waited. Their CPU in a burst went from 134 ms to about 90, with the timer that now watches for a hung disk.
A table of `full` has ten times the ranges.

**No farewell on a closed socket.** It built an exception for each job that left: 23 ms in one profile.

**Bundles of certificates are read through a buffer.** The JDK reads them by the byte, which took 172 ms before a job's first read from the store.

## On three nodes, no gain shows

`--deployed --check 0/50`, alternately, on a calm 32-core Zen 3 machine with the store in memory. The later build has all other work since the release too. Every run passed its checks. Times are in ms.

| | `dense`, 7fb5a260 | `dense`, 1029a3c1 | `dense-kill`, 7fb5a260 | `dense-kill`, 1029a3c1 |
| --- | --- | --- | --- | --- |
| checkpoint p99 | 1,793; 1,979 | 2,163 (limited by the blob service); 1,909 | 2,855 | 3,234 |
| append p99 | 351; 337 | 469; 319 | 782 | 1,511 |
| longest write gap | 651; 962 | 832; 460 | 2,004 | 2,914 |
| steady cores | 3.56; 3.15 | 3.57; 3.47 | 3.14 | 3.61 |
| CPU for each checkpoint | 7.5; 9.6 | 7.2; 7.0 | 6.8 | 7.2 |

**The burst is no quicker, and the steady cores and the takeover may be worse.** One Zen 5 node had gone from 1,193 (one run) to between 868 and 984. I did not find why that does not carry over.
Time these next, each alone on three nodes: the limits on inlining, and the bound threads with the compiler at nice 15, which may starve it in a takeover.

## What did not help

| option | result |
| --- | --- |
| `SCHED_BATCH` for all busy threads, so that none preempts another | On three Zen 3 nodes, once each, the p99 was 1,882 ms against 1,714, with appends in the burst at 684 against 510 |
| binding every thread | Cores idled while passes queued, since each hand-off waited for one particular core |
| one write for the session tickets, the upgrade and the hello | Vert.x hands the socket over only once the upgrade is written, so only one write of eight could go. Not committed: my version also hung |
| a second log write in flight for merges | About 25 ms by arithmetic, since its check waits for the first. Not built |
| collecting early, so that no pause falls in a burst | 25 to 50 ms, for about 0.05 cores a node all the time, by arithmetic. Not built |

## Wrong guesses

For an hour the node seemed to get only three of its four cores, and I blamed the kernel. On eight cores the bench gives the blob service the first six, and the node the last two and the first two.
I had confined the load to the last four. Print a process's affinity before trusting its figures.
