# K145, K31: an upload that lands very late is never deleted (open)

**Found by** a review. `KnownStoreTroubleTest` shows it.

**Cause.** Only the ledger proves that an upload is an orphan, and it forgets an epoch after its last look, 24 retention periods after the epoch ended. `accept-loss` makes it forget
one at once, on purpose: the lost part may have committed those files to a base table in another shard.

| considered | why not |
| --- | --- |
| Keep every epoch and look again for ever | Each takeover would add to every snapshot, and cost a listing of every table's folder at each look |
| Delete what no table's metadata names | It takes a reading of all shards at one instant. A file on its way from a tablet to its home would look like an orphan, and a wrong deletion loses rows |

The leak costs only storage, so it stays. `verify --json` lists such objects.

## Dropped tables

A dropped table's folders were emptied once, after `retention`, and no sweep listed them again. So there an upload had to be only an hour late, and not a day.
Now the epoch that ended last notes the folders of each tablet that is removed, and its own and earlier epochs' sweeps list them. They delete by the same proof as ever. `OrphansTest` holds it.

| considered | why not |
| --- | --- |
| A second trash list for the folders, due a day later | An order to empty a folder would lie about for a day, through any repair. And the checks that the trash empties would have to wait 24 times as long |
| Keep the last few epochs, and look again whenever their age has doubled | Safe, and would pass the test. But only a node that was frozen for a day in mid-upload needs it, and every takeover would cost several more listings of every table. Not built |

It does not cover an owner that drops the table itself and is then frozen for an hour in mid-upload, nor more than 4,096 drops in a shard after one takeover.

**The owner that drops the table (K145).** Noting the folders in the present epoch too would not do. The late object's number is by then committed or swept, so the ledger cannot call it an orphan, and an epoch's folders are listed
only after it ends. What is left is the standing order to empty a folder, rejected above because it could delete rows after a repair.

## One rule for what is left

Nodes now look for an epoch's uploads again whenever its age has doubled. Two cases still stay: a second copy of a committed file that lands after the file was deleted, and an upload whose number the ledger has forgotten.
They can keep erased rows in the bucket, so I looked for one rule that ends both. None is certain, and both stay known issues.

| considered | why not |
| --- | --- |
| List each table's folder every few days, and delete what no version reaches | The bill would bear it: 30,000 tables once a week are well under a cent an hour in listings, and their metadata a few cents a day. But "reaches" has no single owner. A file may be named only by another shard's tablet, a staged part, a trash list that still serves a receipt, or a history segment. `verify` gathers all those, and is exact only while the nodes are stopped |
| The same, for files that were unreached in two looks far apart | Time proves nothing here. A part can stay staged, and a merge can wait for its home, through both |
| Keep each trash list after emptying it, and empty it again whenever its age has doubled | That is a proof, but only for the first case. The lists would grow for ever, and each would be a standing order to delete through any later repair |
| Log the keys of writes whose second copy was never answered | A node that is killed has not logged them, and it needs a new record |

The first two have another fault. After `accept-loss`, or while a manifest is damaged, an unreached file may be the last copy of its rows. A wrong deletion loses data, and the fault that it would cure loses none.
