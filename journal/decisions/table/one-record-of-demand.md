# One record of demand for each tablet

*Where does a node remember that a checkpoint is waiting?*

## The problem

It remembered in five places: the merger's `triggeredThrough`, the publisher's `wanted` and `checkpoints`, `PublishWaiters`, and the pool's set of triggered jobs.
Reading them side by side showed that the first two differ only for generations that are merged already, and that the merger's last due time and the publisher's start of the checkpoint are one instant.

A table of several tablets also took [a second path](sealing-from-the-home.md), with a timer of one second for the other seals and another for their merges. Its seal never waited for the receipt, so it always needed a watch.
While it gathered merges it held the table's turn, and so kept out changes of columns and commits that had nothing to do with it.

## What was built

`Demands` holds each tablet's generation, deadline and waiters, and the merger and the publisher read it. The pool keeps its set, but only to count its queue: a job can stop being wanted while it is queued, when its table is dropped, so a bare counter would drift.

`Seals` holds every seal until it has the whole ticket and a receipt, for the one second that a single tablet's seal already had. A home gathers merges for exactly as long as it holds that answer. The rule for gathering is "some tablet of the ticket has no merge here yet", which is never true of one tablet with a merge in hand.

| option for ending the gathering | verdict |
| --- | --- |
| Never: wait for every tablet | No timer at all, but one stuck tablet would keep the others' rows out of the base table, and their merges would pile up until appends were refused |
| A timer of its own | As before |
| **When the seal is answered** | Chosen. The answer needs a deadline anyway |

The cost is that a job with several tablets gets its ticket up to a second later, as one with a single tablet does. If its node dies in that second, it seals again.

`Publisher` had four jobs, which are now `CommitQueues`, `VersionWriter`, `MergePublisher` and `ReaderWaits`.

## What the tests showed

Eight cases of `CheckpointTest` failed, because they forge a watch's answer or kill the client at its watch, and a quick checkpoint of two tablets no longer sends one. They now slow the passes down for two seconds, and assert the same.

The mutation that retires a merge as soon as it is offered went unnoticed. Its test was about something else, and most likely had caught it only because a watch hurried the `retired` record ahead of the version. It now has a test that holds the version back, and looks at the tablet.

The saved watch was not timed.
