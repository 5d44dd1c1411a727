# Proof of ownership by a shared read

*Why does a look-up not write to the log, and why does it not simply wait for the next write?*

## The problem

Rule R6 had every look-up wait for a log write of its own: a PUT and four GETs, or $7 for a million. An open took two, after its look-up. None of them waited for the beat, so on a busy log they came on top of it.
Twenty opens a second added 47 PUTs a second, or $1.10 an hour.

## Options

| option | |
| --- | --- |
| A lease | Tried before. It broke `LostClaimCommitsNothing`, since a proof must begin after its request came |
| Ride on a busy log's next write, and read an idle one | Free on a busy log, but up to 125 ms slower. A job's transaction begins with a look-up, and so does its load of the receipt's version, and the node cannot tell those from a stream's |
| **Read whenever no write is in flight** | Chosen for look-ups. It costs four GETs, which all who wait share. It waits for the same write in flight as an urgent write did, and then for a GET in place of a PUT |
| **Ride** | Chosen for a stream's open, which must be logged anyway and is not on a checkpoint's path. On an idle log it is still written at once |

## The rule

A request joins the group that nothing has been sent for yet. The next thing that is sent stands for that group, and for all earlier ones: a write once it has counted, or a read of the next position that finds it free.
The read is sent only while no write is in flight. Writes may go out while it is under way. If one of those lands and is trimmed before the read is served, the position is free again, but that write was itself sent after the request.

`segments.pml` had the read as one step. It now has three, with writes and moves between them, and the read may have been sent for other requests. It is safe in 2,770,194 states. Joining a read that is under way is caught, and so is reading beside an earlier write.

The simulator's auditor had required a write since the request. For a look-up, a tablet's reading and an open that is turned away, it now also accepts that the process, as the true owner, found the true next position free since the request. Every other answer still needs a write.

## Receipts

A receipt's `readable_until` counts from the log's last object, since a later owner must learn of the promise from the log. So a look-up writes once a tenth of that time has gone, which is every six minutes.

## What it gained

On an idle cluster, 300 look-ups made no PUT. A hundred a second added $0.40 an hour, against $1.40. With a fifth of the jobs restarting, twelve logs wrote 102 objects a second, which is what they write with no restart at all.

## What went wrong

An open that names no writer waits for a trip to the store, to see whether its caller stays. A read was not enough for that, since it passes while the log's writes are stuck. `LateOpenTest` caught it, and that trip is a write again.

A look-up that was waiting when its shard was handed over took the successor's claim for its proof, since that was sent after it came. The answer was not stale, but the auditor rightly found no write or read by an owner, in one seed of 120. Such look-ups now go to the successor.

The first version waited for its read however long that took. The store's client retries a failing GET for 30 s, so one bad key held every look-up of the shard, where a write would have gone through. After 250 ms the log now writes.
