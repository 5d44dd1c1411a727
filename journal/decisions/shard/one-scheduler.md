# One scheduler, by deadline

*What goes first?*

## The problem

Four weighted lanes ordered passes, three urgencies ordered uploads, and a "rush" held background work and confined the compiler.
They did not know of each other. Any table could jump the queue by having two tablets, maintenance ran only when no checkpoint was
queued, and a pass that did not fit in memory held up everything behind it.

## The design

Each piece of work has a due time and a namespace, and one class, `DueQueue`, orders workers, slices of computing and uploads.

| for fairness | verdict |
| --- | --- |
| round robin between namespaces, item by item | with a namespace for each job, every job of several tables would finish last |
| a virtual clock for each namespace | needs costs that match real time on any number of cores; a wrong scale either does nothing or builds up debt |
| **turns: after about 30 passes a namespace goes behind all that is due by then** | small jobs stay in deadline order, and a backlog costs a neighbour one turn |

Only the last was built. Two things were needed besides the order. Large passes and maintenance each have their own part of the memory,
since the head of one queue that waits for memory stops the rest. And a pass by size is due at once: a hot table nearly always has one
under way when its checkpoint comes, which is the real reason that such tables had been given priority.

Three tables of 11,000 partitions and 200 columns, checkpointed together on one node, used to hold their neighbours' checkpoints for a minute.
With this and [passes in pieces](encoding-once.md), which were not measured apart, they take 18 s, and the neighbours' slowest took 0.13 s,
as it did before they began.

## What went, and what stayed

`third --deployed` with three bursts a run, on three virtual machines of 8 cores, each running each option once. The node has 4 cores
and the load and the store share the rest, so the runs are noisy. All have the new queue. Times are in ms, over all bursts of a run.

| option | checkpoint p99 | append p99 | append p99 in a burst, median of seven |
| --- | --- | --- | --- |
| niceness, the corner and short kernel slices | 3,238; 1,658; 2,527 | 419; 370; 575 | 506 |
| **niceness alone** | 2,148; 1,956; 2,292 | 380; 497; 384 | **326** |
| neither | 2,316; 2,441; 1,755 | 493; 522; 356 | 598 |

- **The corner and the slices are gone.** A pair of a shortened `dense --deployed` on a quiet machine agreed: 2,275 with, 2,114 without.
  In these runs the corner was entered while checkpoints were queued, and not while they only committed.
- **Niceness stays,** though I had meant to delete it. Without it appends in a burst wait nearly twice as long. Nice 19 for the compiler gave 1,916
  in one run, which is within the noise.
- **Lanes, urgency and the version hold went with the new queue, and have no paired run of their own.** The old entry had shown no gain for the
  hold. Traces now show the hot table making two or three versions in a row at the end of a burst, about 250 ms each, so it may be missed.

## Two things that the traces asked for

A pack round that met a burst took 1.1 to 1.5 s more of the workers' threads, though its slices were last in the order: those threads are often free
while handshakes and uploads need the cores. So **packs wait out a burst**, for 5 s at most. And in `many-tables` eight windows grew towards
2,048 connections as the store slowed, whose handshakes slowed it further. So **no window grows while a node has 512 requests in flight**.

One switch turned both off. The runs alternated on the virtual machines above, three each way, and all passed their checks. The first load mostly
tests the packs' wait, and the second the windows. Times are in ms.

| load, on one node | | without | with |
| --- | --- | --- | --- |
| eleven bursts of 666 tables | checkpoint p99 | 2,871; 2,601; 1,474 | 1,492; 1,549; 1,506 |
| | the usual burst's p99 | about 1,200 | about 1,200 |
| five bursts of 666 jobs with 1 to 6 tables | checkpoint p99 | 6,533; 3,793; 3,518 | 3,770; 2,708; 2,626 |
| | checkpoint p50 | 2,904; 2,488; 2,282 | 2,041; 1,931; 1,876 |
| | the upload loops' CPU in a burst, median of nine | 2,218 | 1,304 |

The wait removes bad bursts and does nothing for usual ones. Its evidence is thin: both bad bursts were a run's first. The figures below are from
before these two changes.

## Where a burst's time goes

Each step of each checkpoint was timed, in `dense --deployed` with its burst at 44 s, on a quiet 32-core machine. This is one node of the
best of four runs, whose p99 was 1,916 ms; the others gave 2,031 to 2,275. Times are from the node's first seal.

| step | p50 | p99 |
| --- | --- | --- |
| the seal arrives | 473 | 882 |
| the pass starts | 777 | 1,372 |
| the file is made | 842 | 1,414 |
| its four PUTs are stored | 924 | 1,502 |
| the commit is logged, and the watch answered | 1,061 | 1,656 |

A checkpoint that waits for no core takes about 300 ms. No upload queued for the store, and a PUT's p99 was 165 ms. The rest is a queue for
cores: the nodes used 11.7 of 12. That node's CPU over the 2 s, in ms, with the steady 1.15 cores included:

| event loops | C2; C1 | passes | handshakes | store | protocol | log objects, reads | metadata |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,388 | 1,328; 310 | 1,030 | 800 | 840 | 468 | 435 | 311 |

So **the aim of 1.0 s is missed, and no order of work can reach it**: it needs that 7.3 core-seconds to be about 3. The profile is flat. I first
blamed C2, but it takes as much at nice 19, so it is mostly using the idle end of the burst. The hot table ends 200 to 400 ms after the p99:
its other tablets are sealed only after the home has answered, and their merges then need an offer and a version. Sealing them all from the home
would save one log write, and was not built.

With one bucket the p99 was 2,710 ms and the hot table 2,722. `many-tables` gave 3,975 with a p50 of 3,324, with the nodes' cores full and the
blob service's too for a third of the time.
