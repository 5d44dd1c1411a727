# A node's disk bears witness against a wound-back store

An owner notes each log's last counted object in a small file: its key, its time, the incarnation and the origin. A starting node looks for that object, or else for a later snapshot whose claims include the origin.

| choice | why |
| --- | --- |
| The origin, and not only the position | A node that starts first claims the short log, and so fills the lost position again |
| A finding is stored as an ordinary mark | Other nodes, `accept-loss`, `restore` and `backup` then need no new rule, and no access to the disk |
| A log that has gone on gets a mark a million positions ahead, and the witness exits | Its owner reads no marks, so nothing else would be loud |
| A later incarnation excuses a landmark, unless the repair noted that log as whole | The operator has accepted a loss since, but [only those that were named](../../bugs/repair/n587-accept-loss-silences-a-disk.md) |
| Fences are not noted | A deposed owner's link can land in a trimmed hole, and would be a false alarm |
| A landmark from other endpoints stops the node, and marks nothing | A disk that served a drill must not shut production's shards |
| Nothing waits for the disk, and nothing is synced | A hung disk must not stop appends. A mapped file could block the loop on a page fault |

**Cost.** One small write to the page cache for each log object, on a thread of its own. At a start, one read for each shard that the node has owned, and a snapshot if that object is trimmed. Neither was measured.
After a loss, shards now refuse that used to serve, and a node may exit until the loss is accepted.

**Left.** Empty disks show nothing. A power cut loses what the kernel had not written, and a kill can come just between an acknowledgement and its note. A node that starts before the witness serves the short log until the shard next changes owner.
