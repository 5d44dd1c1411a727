# A log that has lost its end

*How is a log that has lost its end noticed?*

## The problem

With a shard's five newest log objects deleted, a node served 5 of 10 acknowledged rows and called itself healthy. A short log
replays as well as a whole one. `verify` could see the loss in the dead node's heartbeat, and the restarted node overwrote that.
A bucket restored under running nodes was worse: each owner's next position was free, so it went on acknowledging, and the
next replay met a hole.

## Evidence

| source | why it is not enough alone |
| --- | --- |
| peers' statuses, in memory | gone when every node dies |
| heartbeats | overwritten at the next start, and deleted at a clean stop |
| **marks**: empty objects whose key is a shard and a position | written only before one of the above is destroyed, or on a refusal |

A mark has its number in its key because a listing then gives the highest, whoever writes last. They lie in the shard's own
bucket, so that a takeover does not need the first bucket. The listing runs beside the replay and adds no wait.

Evidence counts only if it is older than the replay. A takeover that falls short first replays again, and refuses only if that
also falls short of what was known before it began and no snapshot has overtaken it.

A clean stop of all three nodes left no mark at first. The last node was still *taking* the shard when it stopped, and reported
position 0. It now marks what it had heard from the others too.

## A restore under a running owner

| option | verdict |
| --- | --- |
| read the previous object beside every write | exact, but doubles the log's requests and puts a read's tail on every append |
| probe each log once a second, always | doubles what an idle cluster costs |
| **read beside a write that comes a second after the last check** | two one-byte reads a second for a busy shard, and none for an idle one |

The previous object is not enough, since it may itself have been written after the restore. The check also reads one that was
there at the check before. A missing object is a loss only if no newer snapshot explains it.

My first run of the whole procedure left one table broken. Its owner had been idle, and stored a *snapshot* into the restored
bucket. That covered the hole, and named metadata that was gone. A snapshot is now stored only if the log object at its position
is there. The same run showed trash, filed by the lost part, that named files which were in use again.

Once heirs followed their shards' logs, a real restore was acknowledged into again, with `status` healthy. The owner noticed and let
go, but its heir held the lost part in memory and claimed the next position. The story had passed because its heir had not begun to
follow. A replay that goes on from memory now lists the log from its snapshot instead of from its own end, and starts afresh unless every
object is there. That is the same number of requests, with a few hundred more keys in one of them.

## Accepting the loss

I first planned a call to the refusing node. But a frozen owner's next position is unknown, so nothing could fence it, and a
table's tablets may have lost different amounts. The command therefore runs with every node stopped, and sees all shards at once.

It needs no waiver that nodes must read. It stores a snapshot a million positions further on, which makes all the evidence true.
Epochs and tokens leap too, so no key or token of the lost part is given out again. A tablet that has lost merges which its home
published must skip those generation numbers, or new rows would be retired as published without ever being merged.

What is left: a loss within the last heartbeat before every node dies, and up to a second of appends into a restored bucket.
