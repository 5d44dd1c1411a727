# A call between shards outlived the history that made it

**Found by** an independent model-run test of restores. A paused node woke after a restore in place, and its pending `offer` or `remove_tablet` was obeyed. That test could not
show it after a plain `accept-loss`, where only timing stood in the way.

**How it shows there.** `UndoneCallsTest` holds such a call while its log loses the record behind it, and delivers it after `accept-loss`. Before the fix:

| call | what happened |
| --- | --- |
| `offer` | The home published rows that had been given up, under a generation that the tablet would use again |
| `remove_tablet` | A tablet of a live table went, with its acknowledged rows |
| `install_tablet` | A tablet took an undone schema, and the table's next one had the same number and other columns |

The other direction is as bad. A home answers an offer without a write if it has published the merge already. So a woken home, whose version was undone, could tell the new owner
of a tablet to forget a merge that no base table holds.

**Fix.** `accept-loss` ends every shard's claim and stores every shard's state, so it gives them all a new *incarnation*. Calls between shards carry the sender's, and the receiver
refuses any but its own. No record changes it, so the check cannot go stale: whatever the receiver then logs is fenced by its own claim.

| option | why not |
| --- | --- |
| The sender proves its claim before each call | It can be paused after the proof |
| The sender's epoch in the call | A receiver does not know other shards' epochs |
| The table's generation base in the call, refusing a lower one | An `install` may reach a shard that has no tablet to compare with, and a woken receiver would still answer |

Two runs of the command at once could leave shards of two incarnations, with no bar to show it. A plan now counts those as unfinished.

**Cost.** One number in each snapshot and each such call.

**Not closed.** A loss that nothing shows, and that nobody accepts, changes no incarnation. The guarantees assume that away.
