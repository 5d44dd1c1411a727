Superseded by [one scheduler](one-scheduler.md).

# The last 150 ms of a burst with a node dead

*Should background work pause for a burst?*

## The problem

`full-kill` gave 2,144 ms against an aim of 2,000. Two nodes then do 2,000 checkpoints, all the ingest and a takeover, and
their eight cores are over 90% busy for the whole burst. CPU of the first 1.5 s of `dense-kill`, by thread, in ms a checkpoint
(means of three runs, from `schedstat`; the ingest of that time is included):

| | event loops and acceptor | C2 | log objects, replay and reads | workers | protocol | commits | the store's thread | C1 | collector |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 2.0 | 0.89 | 0.67 | 0.68 | 0.43 | 0.27 | 0.21 | 0.23 | 0.12 |
| after | 2.1 | 0.58 | 0.63 | 0.64 | 0.44 | 0.25 | 0.23 | 0.22 | 0.13 |

A profile of each is flat. Signing requests is 2% of the whole, and compressing the last seconds' rows less.

## What was tried

`dense-kill` on the quiet machine, with each step of each checkpoint timed. Rows with the same letter alternated in one sitting.
*Spread* is the time between the starts of the 5th and the 90th percentile of the dead node's passes. Times are in ms.

| | build | checkpoint p99 | spread | ranges not cached |
| --- | --- | --- | --- | --- |
| a | before | 1,853; 1,714; 1,782 | 513; 543; 539 | |
| a | other work waits, and `-XX:+AOTCompileEagerly` | 1,938; 2,071; 1,826 | 599; 801; 715 | |
| b | other work waits, C2 on one core, fewer changes of thread | 1,678; 1,758; 1,833 | 578; 398; 517 | 209; 308; 180 |
| b | the same, with workers at nice 0 | 2,019; 1,949; 1,945 | 563; 735; 431 | 541; 544; 177 |
| c | **the third row, and reading ahead** | 1,833; 1,714; 1,736 | 338; 359; 370 | 370; 177; 167 |
| c | the same, with a job's poll for routes waiting for a free connection | 1,838; 1,784; 1,765 | 474; 430; 452 | 0; 170; 163 |

**`dense-kill` shows no gain at p99.** The passes start 180 ms sooner, but their uploads then meet the bucket's rate limit: the
chosen build was throttled 110 to 376 times a run, and the first row 0 to 51 times. The changes are kept for where CPU is
shorter. On 30 nodes, one run each, the third row took a burst's p99 from 6.0 s to 5.0, though with three nodes killed it gave
8.1 s against 7.6.

The last row defers the clients' poll for routes until a connection is free. It gained nothing, so it was left out; its code is commit 2ee578b.

## Whole runs

On the quiet machine with the store in memory, in the order run. The first four alternated, in pairs with one seed. *Waited* is the
seconds that the machine's cores waited for their host, in a run of about 760 s. Every run that ended passed its checks.

| commit | workload | seed | checkpoint p50 | p99 | hot table | append p99 | write gap | waited |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ec79bf3, before | `full-kill` | 60611 | 1,041 | 1,843 | 1,878 | 299 | 1,161 | 59 |
| 29a2afc, after | `full-kill` | 60611 | 1,279 | 1,808 | 2,314 | 303 | 1,477 | 70 |
| ec79bf3, before | `full-kill` | 60612 | 1,282 | 2,134 | 2,404 | 301 | 1,475 | 74 |
| 29a2afc, after | `full-kill` | 60612 | 1,138 | 1,864 | 2,101 | 304 | 1,382 | 60 |
| 42882c4 | `full` | 60621 | 1,698 | 2,175 | 1,937 | 316 | 1,895 | 886 |
| 42882c4 | `full-kill` | 60622 | 1,004 | 1,703 | 1,787 | 295 | 1,275 | 141 |
| 42882c4 | `full-pause` | 60623 | 854 | 2,599 | 3,275 | 296 | 2,219 | 214 |
| 42882c4 | `full-kill` | 60624 | 838 | 1,801 | 1,762 | 518 | 2,123 | 339 |
| 784315f | `full` | 60631 | 10,183 | 22,299 | 43,516 | 11,567 | 20,771 | 4,451 |
| 784315f | `full-kill` | 60632 | | | | | | 6,007 |
| 71cbfac | `full` | 71931 | 1,166 | 1,871 | 1,824 | 299 | 1,857 | 58 |

Both pairs favour the changes, by 35 and 270 ms, but the old code's own runs differ by 291, so two pairs do not prove a gain.
All four later runs of `full-kill` that ended are under 2,000, against one of three before.

`full` gave 1,627 at 5169163, where `full-pause` gave 2,583. The one later run of `full` on a calm host gave 1,871. Single runs differ by as
much, so a regression is neither shown nor ruled out. The last `full-kill` ended after about 540 s of load, when a load process exited with 137; its logs were not kept.
Straight afterwards the host was calm, and `quiet-burst` on the same build gave 1,668 and 1,686.

## What was kept

- **A rush.** Packing and mirroring used to wait while passes were queued. Since passes copy pages, that is about half of a burst.
  They and background passes now wait while a burst is being committed or a shard is changing hands. That lasts half a pack
  interval at most, and a fifth of the time in the long run, so steady checkpoints starve nothing.
- **C2 and the chores keep to one core in a rush.** At nice 10 the compiler still took a sixth of the CPU while other threads
  waited. `SCHED_IDLE` would do more, but a process cannot leave it without privilege. Affinity can be given back.
- **Reading ahead.** The heir lacked a pack in twelve runs of thirteen, presumably one that the owner had just made. That is one range
  for each of a shard's 170 passes, and each held a worker for a whole GET. A queued checkpoint's missing ranges are now fetched
  at once, within a sixteenth of `row-memory`. One `full-kill` without this missed 534 ranges, had a spread of 786, and gave 2,071.
- A snapshot follows each re-packing. Before, the heir learned of the large pack up to 8 s later.
- A replay applies its objects without changing threads, and fetches no log that a newer snapshot covers. That is the likely
  cause of the one replay that took 814 ms.
- Manifest lists are read without Avro's file reader, which parsed each one's schema and unpacked Snappy's native library in the
  middle of a node's first takeover.

## Wrong guesses

- *Compiling the trained methods at start will empty the burst of C2.* It took as much there as before.
- *Workers wait 5 s in a burst, so they need a higher priority.* Their wait halved, and all three runs were slower. Two of them
  also missed the most ranges, so the loss is not proved, but there was no gain.
- *The 10,000 new connections are the event loops' cost.* Sparing the jobs theirs took a third off the acceptor, and little off the loops.
- *The killed owner's late port matters most.* The heirs count it dead about 200 ms after the kill. Reading its log takes 300.

Not tried: sending the claim while the log is still being fetched, or starting passes before the listing that confirms it. Each
would save about 80 ms, and each changes rule R4.
