# X36: checkpoints from the command line could not trip the alert for slow ones

**Found by** a model-run reading of the manual.

**Cause.** The histogram took each `watch` by itself. The command line, and any client with a listener, asks again every second, so a wait of any length counted as waits of one second.
The alert is at five.

**Fix.** A node remembers for 5 s when the wait for an unfinished ticket began, for up to 10,000 tickets, and the next watch counts from then. Only the histogram reads that.
Counting a checkpoint once, at its end, was rejected: one whose client gives up would not count at all.

**Test.** `LatenciesTest`, whose first case failed before the fix.

**Cost.** A long wait still gives a sample for each poll, and callers with the same ticket count from the first one's start.
