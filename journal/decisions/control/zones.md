# Rows cross between zones once, compressed

## The problem

With jobs and nodes in three zones, traffic cost $7.30 an hour at the reference load, as much as all requests to the store. Two thirds of the jobs sent their 208 bytes a row to another zone, and relays sent 116 more.
A shard's standby could also be in its owner's zone, so that a lost zone meant cold replays.

## The design

- **A job relays through its own zone,** even when it is connected to the owner, and even for a large stream. It leaves at once when that relay fails, and comes back after 12 to 60 s.
  Coming back as soon as the relay answered was the first idea. All of a zone's jobs would then swamp a node that had only just recovered.
- **Nodes compress, and clients do not.** A client that compressed could go straight to the owner. But each of thousands of connections would need a window on the node, any token could send a few bytes that stand for gigabytes, and Python would need a library.
- **One stream for each connection,** flushed with each WebSocket message, below the frames. So `Relay` and `Session` know nothing of it, and pings shrink too. A reserved bit marks such messages, and the caller follows the node's lead, so a node of 0.4 is never sent one.
- **The zone travels in pings,** and not in heartbeats, so it needs no level. A status that is read from a heartbeat keeps the zone that its run gave before.
- **Standbys** are those of a node's six neighbours that are in other zones. With two zones, one node in 64 has none among six, so the ring then reaches on for one, up to 24. Ordering the ring by zone would have moved most standbys at each join.

## Figures

An eighth of `full`, `--deployed`, with everything on four cores of a busy machine. Each line is one run. Bytes are for each row, below TLS.

| | from jobs | between nodes | nodes' cores |
| --- | --- | --- | --- |
| *35 s, just after the start* | | | |
| no zones | | | 1.97 |
| level 1, window of 512 KiB | 33 | 56 | 2.21 |
| level 1, 128 KiB | 15 | 66 | 2.33 |
| level 3, 1 MiB | 21 | 54 | 2.75 |
| *50 s, after 70 s* | | | |
| no zones | 139 | 116 | 0.99 |
| level 1, 512 KiB | 18 | 68 | 1.24 |
| **the same, with the fix below** | **0** | **65** | **1.28** |

The bytes without zones are from the earlier count of sockets. Staying in the zone alone would remove the 139, and leave about 139 between nodes, since every row for another owner is then relayed. Compression takes that to 65. Neither was timed alone.
The settings' runs sent different shares through relays, so they show only that level 3 costs much CPU for little. The bench's tables have the same columns, which may flatter a shared window.

**An eighth of the jobs never came home,** and I first blamed the hot table's large streams, whose share it matched. A run with only those had no such bytes. The cause was that an idle connection is not pinged, so a relay that had once been slow stayed slow for good.
The simulator's jobs had only seen relays die. Asking a slow node for the routes now pings it.

At full size on a quiet machine, one run of `dense --deployed --zones 3` cost $1.74 an hour in the bench's GiB, or $1.87 in the GB of the $7.30. Its checkpoint p99 was 1,120 ms, and the nodes used 2.79 cores.
A run without zones, of a commit an hour older, had 1,217 ms and 2.23 cores. The socket threads made the difference: 1.24 cores against 0.75.

## What is left

- The half core was not profiled, and no pair of runs on one commit was made. Nor was it timed that a cluster without zones is as quick as before.
- A job turns to its zone at its first append, and not when it opens a stream before it knows the routes. Jobs that all start in one second then shake hands together.
- A bulk load now passes a relay's socket thread, which compresses it. That was not timed.
- Nodes of 0.4 beside nodes with zones were not run. They ignore the header and the new fields.
- Passes that run on a standby, and scans of unmerged rows over plain HTTP, cross zones too.
