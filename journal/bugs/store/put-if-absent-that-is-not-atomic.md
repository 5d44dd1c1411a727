# The probe passed a store whose put-if-absent was a look and then a write

**Found** by an independent model-run review. Behind such a gateway, a paused owner's late write replaced its successor's claim.

**Cause.** The probe sent two writes, one after the other.

**Fix.** `FenceRace` sends four to a new key, each held before its last byte. Three end together, and the fourth after their answers. Every write that
the store calls stored must be the one that it then holds.

| option | why not |
| --- | --- |
| several quick writes at once | it finds the fault only by luck, since the gap may be under a millisecond |
| one slow write, and one quick | it misses a gateway that takes the whole body before it looks |
| all slow, all ending together | it misses a store that refuses overlapping commits, and lets a late one through |
| racing for `stripe` | the key must be new, and nodes that start together would disturb each other |

**A wrong first version.** To know that the racers' headers had arrived, it read the key itself while they were held. MinIO locks a key before it
reads the body, so the read waited for the racers, and they for the read: the probe took 57 s. It now reads another key, and every wait
between racers has a bound. Two probes take 0.27 s on MinIO and 0.14 s on the blob service.

**Stores that limit writes to a key.** R2 takes one a second. The old probe wrote `stripe` twice at each start, and two of three nodes exited on a mock of that.
Now `stripe` is written only if it is missing, a put-if-absent that fails looks before it writes again, and a racer that is refused only loses. Such a store
costs a start up to 2.5 s, for the last check that a taken key stays taken. Its limit also hides a gap of under a second from the race.

A node that made a cluster used to probe its first bucket three times. It now does so once.

**What no probe can show** is a store that is atomic only while healthy. MinIO on several drives was one until October 2025, and the manual says so.
