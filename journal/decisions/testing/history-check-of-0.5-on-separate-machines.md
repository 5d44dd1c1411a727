# The history check of 0.5, on separate machines

*Do the promises hold when machines lose power, and why did one old run there fail?*

## The questions

One machine cannot answer either, because a killed process keeps its page cache and its kernel closes its connections.

1. The flat log, keys, jobs and versions on demand have never met a loss of power, a one-way cut or a replaced machine. Do [the promises](../../../docs/guarantees.md) hold there?
2. [One old run](../../bugs/testing/k15-a-failure-whose-record-was-lost.md) failed, and its record was lost. The guess is that the check left out requests to a machine that had lost power.
   If so, that commit with its own check fails again when power goes late in a run, and the same record passes once those requests are put back. Does it?

The smallest cluster that answers is four machines for nodes, so that two can be cut from two, one for the store and one for the clients.
