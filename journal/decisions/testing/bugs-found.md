# Bugs that checks found

*What have the checks found?*

Each with what found it, what went wrong, and the fix. Mismatches with specifications are in
[their own review](spec-review.md).

## A claim built on a claim in a trimmed hole lost the shard

How it first came to light was not recorded. The fixed seeds do not reach it; a scenario of the simulator does.

1. An owner stalls with its write to position *p* in flight. Two rivals each send a claim for *p*, and the first dies.
2. The owner's write lands. It snapshots, and trims *p*.
3. The dead rival's claim lands in the hole. The second rival is refused, reads that claim, and builds on it.
4. Its own claim, one epoch too high, takes the log's true next position. No replay can pass it.

A takeover whose replay ends in a claim now lists the snapshots before claiming as well as after.
`FencingTest.claimantThatMeetsADeadRivalsClaimInATrimmedHoleDoesNotBuildOnIt` fails without that.

## An acknowledged cursor was lost

Found by the history check, with no fault at all. A batch without rows leaves no gap, so the next batch could overtake
it. It was then acknowledged as a repeat, and its cursor dropped. The libraries hid this by repeating the cursor. Cursors
are now kept by their place in the stream, and the simulator sends such batches.

## A forwarded append was refused, though it was stored

Found by the history check, on separate machines. A node forwarded a batch, lost the answer in a takeover, and sent it
again after the stream had been reopened. It passed on that `stream_fenced`, which tells a sender of one copy that
nothing was stored; sending the rows again would double them. After a retry, such a refusal is now `unavailable`.

That fix left out `no_such_table`, and a later run on separate machines found it. A node was cut off after its first copy
was stored. A scan showed the batch, the table was dropped, and the second copy's refusal was passed on. No row was at stake,
but the answer was false. `c48c24d` treats it like the others.

## An owner refused a batch that it had stored itself

Found by reading, in a search for other ways to give that false answer, and then shown in the simulator.

1. An owner freezes with a batch's log write stored and unanswered. Another node takes the shard, and the stream is reopened.
2. The shard splits twice, and its new owner loses the store.
3. The old owner wakes, and in one step closes its log and starts to take the grandchildren.
4. It repeats the calls that the log's end cut short, and answers this one `stream_fenced`.

An append that is cut short now always gets `moved`.
`UnknownOutcomeTest.storedBatchIsNotRefusedByAnOwnerThatLosesItsShardAndTakesItStraightBack` fails without that.

## A dropped table's writer was told that its rows were bad

Found by the history check, on separate machines, once it used the table routes for streams. After a name was reused, that
route joined the handle's table id to the new table's schema number. A node that remembered the old table checked the rows against
the wrong one of its schemas, and answered `bad_rows`. Nothing was stored. The route now compares the ids, and answers `no_such_table`.

## A schema change deadlocked with the calls that waited for it

Found by the history check, on separate machines. A table of five tablets answered no seal or scan for over four minutes after the
last fault, until its clients left.

1. A home carries a change to its other tablets through its node's router, which also forwards clients' calls.
2. The router put both kinds for one node in one request, and a request is answered when its slowest call is.
3. The forwarded call was for that home, and waited for the change to be carried. The change waited for the request.
4. After the timeout they were sent again together, with whatever had been forwarded since.

Creations and drops could meet the same. The simulator's clients go straight to the owners, so no seed could. A home's calls to its tablets
now travel apart, as offers already did. Both tests of `ForwardedCallsTest` fail without that.

## Slow readers were told that the store was corrupt

Found by the history check. A node stood still during a scan or a catalog look-up until what it had planned to read was
deleted, as designed. `corrupt` sends a client to an operator. A missing object now counts as damage only if the table
still names it afterwards. Otherwise a scan is `unavailable`, and a look-up looks again.

## A schema change that raced a drop was told the same

Found by the simulator, in one seed of 200,000. Its read of the parent version was delayed while the table was dropped
and deleted. A failed change now looks the table up again, and answers `no_such_table` or `moved` if that is the cause.

## A replaced, idle owner left its successor's rows unmerged

Found by the simulator, in one seed of 120,000. An idle owner was paused. Another node took its shard, stored rows, and
died before any living node had heard of its claim. The first woke and went on advertising the shard, and since it had
nothing to write it never met the fence. Nothing was lost, but the base table stayed behind until the next call to that
shard. An owner now reads its next position once a sweep interval, which is where a successor's claim must be.

## An empty answer read as an empty listing

Found by reading AWS's documentation, then shown with a fake store. A 200 with no XML parsed as a last page without
keys, so a taker could have missed a newer snapshot. A page must now say where it ends.

## Stock readers skipped files that held matches

Found by filtering edge values in PyIceberg and Polars. PyIceberg rounds a double partition value to a float, and orders
UUIDs unlike Java, so such partitioning is refused. Polars reads a negative decimal bound as unsigned. Leaving those
bounds out was the first fix, and the same test refuted it: Polars takes an absent bound for 0. They are now
sign-extended to 16 bytes. See [stock readers](../readers/stock-readers.md).

## Writers used up a slow node's descriptors

Found by the bench. Each flush opened another connection to a slow node, so 6,000 jobs exhausted it in seconds and kept
it slow. A stream now holds new batches while its oldest is late, and a node keeps its connections below its limit.

## Growth split one shard until its name ran out

Found by a model of 30 nodes under skewed tables. Splits for count took the heaviest shard, which stayed the one with the
busiest table however often it was halved. They now take the widest. See [splits](../log/splits.md).

## A reader given some of the stripes left tables out

Found while writing the tests of `verify`. Commands that read the store did not check its `stripe` objects, as nodes do. A
shard in a bucket that was not listed looked new and empty. They now refuse such a list.

## Large clusters took live nodes for dead, and collected idle connections

Found by counting in a simulated cluster of 300, and by 30 real nodes under load. See
[membership at 300 nodes](../control/membership-at-scale.md).

## Smaller ones

| found by | what went wrong | fix |
| --- | --- | --- |
| the protocol scenarios | a pause between route polls delayed a failover just after start-up | only polls that keep returning at once are spaced |
| a review of a changed test | a longer poll took 2 s more to get past two frozen nodes, and the deadline had been moved to match | the poll moves on if a call is overdue |
| the test of every transform | files partitioned by a binary column were never compacted, because Iceberg's tuples compare bytes by identity | our own keys |
| one changed byte in each of 300 requests | a refusal quoted half a surrogate pair, which could not be encoded | see [request limits](../server/request-limits.md) |
| tests over real sockets | long polls could hold off a large body for ever | the same |
| the store's contract test | MinIO closes a connection after a 412 without saying so | the next request is retried |
| the long set of seeds | a simulated node whose planned stop failed never exited | it exits, as the server does |

## A lost snapshot left a healthy shard with no tables

Found by deleting each kind of object under real nodes. Trimming removed the log up to and including the snapshot's
position, apart from claims. If the shard then went quiet and the snapshot was lost, a replay read the first claim, found
nothing after it, and served. `status` said healthy, and the orphan sweep would have gone on to delete the tables' files.
The object at the snapshot's position now stays, so that replay meets a hole and names it. This also keeps a claim in a
trimmed hole away from the log's true end, which the first bug above needed; that fix stays, and its scenario deletes
the object by hand.

## Forty-eight small requests ran a node out of memory

Found by sending them. Each batch was held to 128 MiB, but as many were decoded at once as there were threads, event
loops included. See [request limits](../server/request-limits.md#a-small-request-can-be-a-large-batch).

## A pack that passed its checksum and did not parse had no name

Found by the first seed of a fuzzer that damages payloads before the checksum is taken. A wrong schema id failed as an
internal error. It is now `corrupt`, with the pack's key.

## A stopping node logged stack traces

Found by the soak: 21 in its first 18 minutes. Vert.x gives up its event loops just before it stops accepting, and Netty
warns of each connection that comes between. The connection is closed like any later one, and the client moves on, so the
warning is switched off.

## Every manifest list that was read stayed in the heap

Found by [the soak](soak.md). Avro caches a compiled reader for each schema in a weak map, whose values point back at their
keys, and each file's header parses to a new schema. That kept 17 kB for every list read after a takeover, a cache miss or
a scan. Equal schemas are now made identical before Avro sees them.

## An append without rows failed in Python on a table with a uuid column

Found by reading an empty table of every type in stock readers. pyarrow cannot build an empty struct array with an
extension type from a list, so saving a cursor alone raised. The client builds it from nulls now.

## Every command idled for 300 ms at exit

Found by timing whole commands from outside. See [command start-up](../loading/command-start-up.md).

## A copied pass did not count its rows

Found by review. A pass that decodes its rows fails as `corrupt` if the packs hold more or fewer than the manifest counts.
One that copied pages in a burst skipped that check, so a pack with good checksums and the wrong rows would have been
committed. No run is known to have made such a pack. Both paths now share the check, in `UnmergedRows`.

## A node that lost one bucket kept that bucket's shards

Found by reading how a node decides that it is cut off, and then shown by `LostBucketTest`. Any answer from any bucket
counted as reaching the store. A node that alone had lost one bucket of a striped store therefore looked well, and its
shards there took no writes for as long as that lasted. Silence is now kept for each bucket. Counting one silent bucket
as the whole store would have been worse: an outage of that bucket would take every node out of service. So the node
asks a peer to try the bucket, and gives way only if the peer succeeds. The simulator's store now has two stripes, and
cuts one from one node or from all.

## Some times before 1970 went into the wrong partition

Found by [reading Iceberg's library beside its specification](spec-review.md). For a negative timestamp the library adds a
microsecond to the fraction without carrying it, so `1969-01-01T00:00:00.999999` falls in 1968, by year, month, day and
hour alike. Filters then skipped the row, in Tidewater's own scans too. The transform is now given whole seconds.

## Spark and Polars did not find NaN above a number

Found by the same review, by comparing filters across readers. Both put NaN above every number, but prune `x > 5` by an
upper bound that leaves NaN out. Parquet's statistics were already withheld for that reason, and the manifest's were not.
A column with a NaN now has no upper bound there.

## An overloaded node ran out of descriptors, and its clients kept it overloaded

Found at 30 nodes. Connections were counted on the event loops, but accepted on a thread of their own, so a starved node
accepted thousands that nothing had counted. Late answers meanwhile made every client poll for routes, give the poll up,
and connect again. See [overload](../shard/overload.md).

## The first seconds of a load moved shards

Found in the statuses of a 3-node run. A quiet cluster moved shards without waiting for the unevenness to last, and a
load that has just begun is quiet and very uneven. One node held six of twelve shards for the next 30 s, out of CPU.
Only moves that even out the count are now made at once.

## A pass over many partitions ran its node out of memory

Found by measuring a claim that had only been argued. See [many partitions](../shard/many-partitions.md).

## A large frame was divided into single rows

Found by timing a real file: 3 million flights took 622 s from Python. The size
of a batch's framing was measured on an empty slice, which Arrow writes with all of its parent's string buffers, so no part
was ever small enough. The unit test had checked the rows and not the size of the parts. It now checks both.

## A client stayed with a node that was stuck replaying

Found as [a write gap of 17 s](history-check.md#a-long-wait-in-churn) in `churn`. A node was handed a shard and lost the store before
it could serve it. It held each call for 3.6 s and then said `replaying`, which raised no doubt about the owner. Only silence
did, and an answer after 3.6 s stretches the silence that a client tolerates to 5.6 s. So the client never asked for the
routes again, though another node had the shard. Both clients now ask after `replaying`. The scenario `routing-stuck-replaying`
holds them to it. The cause was inferred from the logs and reproduced in a test, not seen in that run's clients.

## A test's node lost its port to an outgoing connection

Found by the damage tests on a busy machine. The acceptance harness took its ports from the range that the system gives
to outgoing connections, and one of those took a port before its node bound it. It now draws from below that range.

## A test that needed a pack to be read

The test of nodes with full disks failed twice with no cache miss counted. Reading ahead did leave its misses out of the count, and `71cbfac`
mends that, but I took it for the cause without checking, and the test failed again. Ten runs side by side had 1 to 13 misses: a flood's passes mostly take
their rows from memory before the pack is stored, and sometimes all do. The test now also leaves a row until it is packed, and requires a miss of
both a scan and a pass.

## A restore's threads raced on the map of shards

CI's backup under load and kills failed once on a crowded machine, and passed when run again. Its backup had been kept, and the first restore of that
died with an index of -1. To speed up appends, `ShardMap` had begun to fill two arrays at its first look-up. A node's loop is one thread, but a restore
shares one map between many, and one of them saw the first array filled and the second still empty. The two arrays are now one object, published at once.
`ShardMapTest.threadsThatShareANewMapEachFindTheRightShard` fails without that. A pass on a second run was no evidence that the machine was to blame.
