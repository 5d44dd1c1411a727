# What separate machines had not yet shown

[The last runs](two-questions-for-separate-machines.md) left three questions that one machine cannot answer.

1. **Do the promises hold through real cuts and power losses?** On one machine a cut is a relay that stops, and a killed process keeps its unsynced writes and closes
   its sockets. Five small machines can answer: a store, three nodes and the history check.
2. **Do 30 nodes carry a rolling restart, and twice the load without [a cascade](a-cascade-of-emptied-nodes.md)?** One machine cannot carry a tenth of that load.
3. **Is the tail at 30 nodes now that of three, with faults too?** The frozen and slow rows were measured with starved load machines. The same cluster answers this.
