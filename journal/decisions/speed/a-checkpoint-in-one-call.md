# A seal waits up to a second for its pass, so that most checkpoints are one call

## The problem

A checkpoint was a `seal` and then a `watch`, and a new job's calls are relayed two times in three. The watch also needs proof of ownership from a write that is sent after it arrives (R6).
When the pass is quick, the merge's write has already left by then, and the job waits for one more.

## Options

| option | verdict |
| --- | --- |
| a new call, or a field in `seal` | Both clients and their shared scripts change, and released clients gain nothing |
| let the seal's write prove the watch | The node would have to remember the checkpoint, against R10 |
| **hold the seal's reply** | Chosen. It has always carried a receipt, and every client stops if that covers the ticket |

Only a seal with `trigger`, of a table with one tablet, is held. After a second, or if the shard leaves or the table is dropped, the reply goes as it stood when the seal was logged.
I began with 500 ms, but in a slow burst two thirds of the jobs then needed their watch anyway.

## What it gains and costs

667 jobs sent 667 watches, and now send 2, both for the hot table. The socket threads' CPU for a burst of `third` went from 296 ms to between 150 and 226, together with
[the better compiled code](compiling-a-node.md). It was not timed alone, and the saving at relays was not measured.

- A job whose node dies within that second has no ticket, and seals again. That is one more small generation.
- The bench's `seal_ms` now holds most of a checkpoint, and `watch_ms` little.
- A relay no longer counts such seals among the waits by which the placer judges an owner. Appends still count.
