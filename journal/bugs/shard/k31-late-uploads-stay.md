# K31: an upload that lands very late is never deleted (open)

**Found by** a review. `KnownStoreTroubleTest` shows it.

**Cause.** Only the ledger proves that an upload is an orphan, and it forgets an epoch after its last look, 24 retention periods after the epoch ended. `accept-loss` makes it forget
one at once, on purpose: the lost part may have committed those files to a base table in another shard.

| considered | why not |
| --- | --- |
| Keep every epoch and look again for ever | Each takeover would add to every snapshot, and cost a listing of every table's folder at each look |
| Delete what no table's metadata names | It takes a reading of all shards at one instant. A file on its way from a tablet to its home would look like an orphan, and a wrong deletion loses rows |

The leak costs only storage, so it stays. `verify --json` lists such objects.
