This entry describes commit 6928d7d3, which was never released. Its code and figures are of that commit, and not of the main line.

# Making a backlog cheap

## The problem

After a cold restart, half of the waiting writes were stored 18 s after the processes started, and the last only after 36 s. An overload
had never been run. Its first run fell to 58% of its best rate, and one stream went 88 s without an acknowledgement.

The profile and the code gave five causes. In each, a node that is behind is given more work for the same rows, or gives them to the wrong writer.

| cause | now |
| --- | --- |
| A stream that had waited 25 s sent 25 appends of 13 rows. Most of an append's cost does not depend on its rows | While its oldest append is 500 ms old, a stream holds new batches and joins them, up to 256 KiB |
| 6,000 allowances of 256 KiB are seven times the budget. What did not fit was read, refused, and sent again after a random pause | A client uses a 16th of its allowance after a slow answer, and none after `busy`. The rest asks first |
| A full `row-memory` refused appends too, after reading them | They wait in order, and keep their credit. They are refused once no memory has come free for 3 s |
| Whatever fitted was granted, so small asks passed large ones for ever. The hot table's fifty writers had one turn between them | Each stream has a turn. Once over eight wait, the first in line is not passed, and an eighth of the budget is kept for calls that did not ask |
| Each 64 KiB that came free looked at every waiting table: 0.5 s of a socket thread in one recovery | The look ends at the first that must wait |

## Options

| option | verdict |
| --- | --- |
| Stop reading from sockets while the node is full | Not built. Pings and seals would wait behind appends, and clients replace a connection whose ping is 5 s old |
| An allowance that shrinks with the number of connections | Not built. It is given once, at `hello`, when a restarted node has few |
| Grant no credit while `row-memory` is full | Not built. Appends that need none would go on, and starve those that do |
| Join batches that were sent once | Unsafe. A late copy of the first may be stored, and the joined one then overlaps |
| Join on the node | Not built. It has by then paid for the frames, and each needs a reply |

Joining costs the client a decoding and an encoding, and only while the node is late. A stream that flushes often to a node 500 ms away
waits up to one more round trip. With over eight streams waiting, one huge ask can hold the line until stuck tables' calls reach their deadline.

## Overload

Three nodes of 2 cores, the store and two load machines had a VM each, with TLS, day partitions and the strict store. 3,000 jobs offered 150,000 rows a second, and nine
times that from 25 s to 85 s. The limit was the link to the store, at about 850,000 rows a second once packs were going up too. So this was 1.6 times
what the cluster could take, not three: the load machines could not have held a larger backlog. Each row is one run, on shared hosts, and builds differ in other work too.

| build | best 5 s, thousand rows a second | mean of the minute; its worst 5 s | longest write gap, s | checkpoints 55 s in, worst, s |
| --- | --- | --- | --- | --- |
| before | 1,090 | 853; 635 | 88 | 32 |
| joining, and asking a slow node | 1,096 | 945; 836 | 86 | 11 |
| and the turns, and the queue for memory | 1,080 | 867; 735 | 20 | 13 |

The best 5 s come before the first packs, so no build can keep to them. Joining raised the rate, and the turns ended the starving. The last run had
hosts that withheld up to 1.4 cores of a node, and I cannot say how much of its lower rate is that.

A table is slowed by how much it sends, so the hot one ends with most of the backlog. In the last run its node was still draining 50 s after the others had finished. It then
halved its capacity and handed on four shards, one of which took 8.7 s to replay over the same link. That is a cascade of a kind, and it is left.

## Out of heap

With one core a node, 1,300,000 rows a second were offered for the minute. **All three nodes ran out of heap,** one after another, within a minute of its end.
Small batches are kept in slabs of 8 MiB, and one batch keeps its slab alive, but only the batches were counted. A round of packs frees no slab until it ends, and a pass that
waits for a core keeps every slab that it has rows in.

Dead bytes in live slabs now count, a shard above 256 MiB uses no slabs, and an heir lets go of what it follows as its own rows fill `row-memory`. The same load then
left at most 3.2 GB after a full collection, where it had been 6.6, and every row was stored 55 s after the overload ended.

**It is not yet even, nor at 90%.** The minute averaged 846,000 rows a second, with 1,223,000 at best and 401,000 at worst, so this too was only 1.5 times what the cluster took.

- Batches outside slabs are copied by the collector. On one core, and in memory not touched before, its pauses reached 1.7 s. Nodes counted each other dead four times, and one shard moved.
- One stream went 99 s without an acknowledgement. I did not trace why.
- Its wait ended with a hand-over whose replay took 26 s. A log counts as short just after a snapshot, however long that round of packs took.

## A slow bucket

A shard's log is its fence, so it cannot go on in another bucket without a last write to the one that is failing. A table's new files could, but orphans are found by
knowing every folder that a node may have written to. Both stay where they are, and the manual says so.
