# A log as a chain of segments, with several writes in flight

## The problem

A log was one write at a time, to one bucket, for ever. A bucket with a fifth of its bandwidth served none of its shards' rows, added buckets
took no logs, and one tablet stopped at three objects of 16 MiB a second.

Two writes in flight break the old fence. If a claim takes position 43 while the owner's 44 lands, that object sits where the new owner must
write. So every owner needs keys of its own, and once a link names those, it can name a bucket too.

## What was chosen, and against what

The alternatives below were weighed on paper, and not built.

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| positions | one count along the whole chain | a count for each segment | Heartbeats, marks, tickets' origins, trash lists and backups all hold positions, and none had to change |
| keys | `log/<position>-<id>`, all of a bucket's segments in one folder | a folder for each segment | One listing covers any number of takeovers, so a replay and a trim make the requests that they made before. It also shows the objects behind a lost link |
| the link | the old claim record, and `next` in its object | a new record | A claim of format 1 or 2 is then a link that stays in its segment, and needs no second reader |
| a segment's id | a hash of the link's key and contents | a random number | The same link sent twice is one link, and no other can name its segment |
| markers | one for each folder, among the snapshots | one for each segment | A snapshot is its own marker, so a log that never moves stores nothing new |
| snapshots | they follow the log | always in the first bucket | That is simpler, with no markers. But a moved log would need two buckets for every takeover, and a narrow bucket would stop its trimming |
| a move's epoch | it goes on | a new one | Passes under way keep their upload numbers, and can still commit |

A cold start now lists the snapshots in every bucket, and gives a silent one 300 ms. Taking the first answer would be quicker. But after the
first bucket had been wound back, two takeovers could then choose different histories.

## Holes

A hole used to mean damage. Now it is normal at the end of a dead owner's log. An object that is sent early says what had counted, and any other
vouches for its own position, so a replay refuses a log that ends below what any listed object vouches for. It reads the hole again first,
because a listing is not atomic.

That is sound only if a segment behind a false link stays empty. So a claimant still looks before it builds on a link, and a mover makes no early writes, which
costs it one round trip.

One thing is weaker. If the last writes of a log overlapped, and the store loses the first of them, that looks like a lost end and not a hole. Only
marks and heartbeats show it.

## A bucket that is wound back

Each write used to read back the two objects before it. With overlapping writes, the object that landed last, which winding back takes first,
may be further back. The model in `proof/model` found a counterexample to the first wording of the wider rule: 2 lands before 1, 3 is
checked, 1 is lost, and the check for 4 reads only 2 and 3. The code has the rule that the model passed, and
`SegmentsTest.anOwnerNoticesThatTheStoreHasLostAWriteWhichLandedOutOfTurn` is that history.

One check serves all the writes that it can, or four writes to a bucket that takes 2 s would need 8 s of checks in a row.

After a move the link is not read back, since that would put the slow bucket before two more writes. If the old bucket is wound back before the
next snapshot, and the owner then dies, the log has lost its end and is refused. `accept-loss` leaves a marker in every bucket, which stops such an owner if it was only paused.

## A busy owner and a slower claimant

A claimant that loses a position reads it and tries the next, which takes two requests for each of the owner's one. After two losses it sends a link 8
positions ahead, then 32, and so on until one is stored. It then reads up to the log's end, and links there if the owner has not arrived. It never does
so in the first segment, where an old node's claim could change the epoch under it.

## A fence goes alone

A split or a hand-over is sent only with nothing else in flight. A descendant finds an ancestor's split from the last key, without a replay, and could not tell a stray split from a true one.
