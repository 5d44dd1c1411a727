# A stream's asks were granted backwards, and it stood still for 30 s

No test failed. One acceptance suite passed in 391 s where it had taken 135, and its status showed why: a healthy table took 13 or 22 MiB of a flood,
and then nothing for 30 s, in two runs of three.

Two mechanisms kept an ask behind an earlier append that was still being checked, one from the work on credit and one from the work on relays. Each was right alone.
Together they hung all of a stream's waiting asks on one future, and a `CompletableFuture` runs its dependents last first. So the latest batches took all of the table's
`request-memory`. A client sends in order, so it used none of that, until the grants lapsed.

The second mechanism is gone. `GreedyClientsTest` got grants 1, 9, 8, 7 before, and gets 1, 2, 3, 4. Six of six floods then ran without a pause.
I first took the slow suite for a busy machine.
