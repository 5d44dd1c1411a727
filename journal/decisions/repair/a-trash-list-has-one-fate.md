# A trash list is either emptied or spared, by one put-if-absent

**Problem.** The lost part of a log may have filed objects as trash that the shortened log needs again. `accept-loss` removed such a list and its permit. But a node that had
read the permit could have a deletion on the wire, which no store can call back, and a repeated write could bring both objects back. The permit's one-second life made the first
rare and not impossible.

**Choice.** Before a node empties a list it stores the list's *fate* with put-if-absent, and `accept-loss` tries to store the opposite. Exactly one wins. A spared list never deletes
anything, and its fate stays for ever. If the node won and the list is still there, the command refuses and names `restore`, whose copy no old deletion can reach.

| option | why not |
| --- | --- |
| Refuse whenever an undone list is due | Lists fall due while the nodes are stopped, so many real losses would be refused |
| Copy the endangered objects to new keys | Iceberg's metadata names them, so this is `restore` written a second time |
| Count them as lost, and delete them | Most likely no deletion is under way, and the rows are there |
| A marker, then a log write to prove the claim | It also works, but costs a log write on idle shards, and leaves the repeated write |

Permits stay. They tell the command of a list that has yet to land, and they are all that guards a bucket which is wound back with no command at all.

**Cost.** One more PUT for each list. A shard files up to three in each `sweep-interval`.

**Tests.** `RepairTest.ofAnEmptierAndTheCommandExactlyOneWins` races the two at each write. `test_restore.py` lands a real node's held deletion after a restore.
