# Sealing from the home

It was first built in commit 6928d7d3, which was never released. [The port](#the-port) has the main line's figures, and the rest are that commit's.

## The problem

The hot table has four tablets, and the longest chain of steps in a burst. Traces showed two waits in it that need not be there.

1. A client learns of the other tablets from the home's answer, so it sealed them one log write later: 90 to 290 ms.
2. The first merge to reach the home began a version. The last merge waited for that one, and then for its own. A version takes 150 ms or more.

## What was built

A checkpoint's first seal says `all`. The home then seals the other tablets beside its own, and answers with the whole ticket. If one does not answer in a second,
the ticket is left out and the client seals them as before, so it still hears why a tablet is stuck. It is a flag, and not the rule, because an older client
would seal again, and a busy tablet would then need two passes in a row.

Knowing the ticket, the home holds the table's next version until each tablet has a merge for it, for a second at most. The hold is a turn in the table's line of commits,
so it needs no state. A table whose line is busy is not held, or one checkpoint could wait for a later one's merges. Any merge of a tablet ends the wait for it, since
a tablet offers its next only once the last is published.

The version's uploads also keep the head start of the home's pass. With one bucket they had queued for 1.4 s behind the burst. That change has no run of its own.

## Measured

`dense --deployed`, cut to a burst at 40 s, alternating on a quiet 32-core machine. The hot table's wait was 1,835, 1,393 and 1,593 ms before, and 1,116, 1,278 and 1,215 after.
Those runs include [the other changes](../speed/a-one-second-burst.md), and [passes on several cores](../speed/cost-of-a-row.md), which cut its encoding from 150 to 400 ms to about 100.
The two parts here were not timed apart from those. In traces the four seals now usually arrive within 60 ms, and in six bursts of nine one version served the checkpoint.
In two others the table had just been merged by size, and in the last a merge came after the second was up.

Its best chain, in ms from the burst's first seal:

| seal arrives | last file made | last file stored | last merge logged | version stored | version logged |
| --- | --- | --- | --- | --- | --- |
| 423 | 665 | 747 | 836 | 926 | 1,002 |

So with cores to spare it would take about 450 ms, and the rest is the queue for handshakes, in which the bench puts this job last.

## Not built

Storing the version while the tablets still store their files would save one more trip, about 90 ms. The home would have to hear of merges that may never commit.

## The port

The hot table of `dense --deployed` alone, on one node with four shards, and a checkpoint every 3 s. One run of 24 checkpoints each, on crowded cores:

| | seal p50, ms | checkpoint p50 | longest | PUTs |
| --- | --- | --- | --- | --- |
| the client seals each tablet | 201 | 668 | 887 | 3,572 |
| **the home seals them, and gathers one version** | 141 | 564 | 851 | 3,373 |
| that, with passes cut into pieces of 2 MiB that run side by side | 136 | 565 | 931 | 3,680 |

In a burst on one node, with two tablets, [no gain showed](../speed/the-copying-pass.md#when-to-copy). Smaller pieces gained nothing here, so that commit's parallel slices were not ported. The chain is five trips to the store in a row: file, merge, the offer's mark, version, and its record.

Three things differ from the first build. The second of patience starts when the home's own seal is logged, so a cluster that is only slow does not seal twice. The hold starts when the ticket is known.
And the mark that now precedes an offer keeps its checkpoint's place among the uploads.
