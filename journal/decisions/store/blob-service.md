Superseded in part by [a burst on three nodes](../speed/a-burst-on-three-nodes.md): its HTTP is now Netty.

# The blob service

*How does the stand-in for S3 keep up?*

## The problem

Every benchmark runs against this service, so it must never be what they measure. It has to take 3,500 synced PUTs and
200 MB a second and hold half a million objects, on a disk that gives about 2,500 syncs and 300 MB a second.

## Layout on disk

Only the last of these was built. The arithmetic ruled out the others.

| layout | for | against |
| --- | --- | --- |
| a file for each object | simple; deleting frees space | two syncs a PUT, 7,000 a second; listing needs an index anyway |
| an embedded LSM store | a library does the work | writes each byte at least twice: 400 MB a second |
| one log of everything | one sync for a group | a 100 MB PUT delays the log writes behind it, and cleaning copies large objects |
| **shared segments below 1 MiB, a file each above, and a journal for the index** | two syncs for a group; large objects block nobody | a cleaner for segments |

One thread commits. It tests conditions in order, appends, syncs the data, syncs the journal, and only then shows the
change to readers, so put-if-absent needs no lock and nobody can read what a power loss would take back. `strace`
confirms that order up to the reply, and a test tears the journal's last frame at each byte. Power was not really cut.
After a `kill -9` under load, all 14,463 acknowledged objects read back whole.

The cleaner copies a segment out once over half of it has been dead for three sweeps. It waits because log objects die
within seconds, and copying them first would be wasted.

HTTP is Jetty on virtual threads, not Vert.x as in the nodes. Vert.x costs less a request, but with blocking streams
chunk decoding, hashing, spooling and delays are straight-line code, and a large body never sits on the heap.

## Measured

Profile `none`, 4 cores and 1 GiB of heap, one run on a shared AMD EPYC machine. Its disk was faster than the 300 MB a
second planned for, so the byte rates show only that the code is not the limit.

| load | result |
| --- | --- |
| 500,000 PUTs of 1 KiB, 256 at a time | 31,000 a second, p99 35 ms |
| GETs of those | 42,000 a second |
| PUTs of 400 KB; of 8 MiB | 707 MB/s; 778 MB/s |
| a page of 1,000 keys, the client's parsing included | 13 ms |
| restart with 515,000 objects | 1.4 s (0.7 s when empty) |
| deleting 3.4 of 4.2 GB, with a tenth of each affected segment left alive | all of it freed within 35 s |

pyarrow and Polars wrote and read a 30 MB Parquet file with signatures checked, and PyIceberg's `FileIO` read it. Spark
was not tried.

## Is the delay the profile's?

Delays count from a request's arrival, so the disk works inside them. For 400 KB PUTs the `s3` profile calls for a median
of 45 ms and a p99 of 169. My first runs gave a p99 of 215 to 270, and I blamed the disk. On tmpfs it was no better. The
cause was the measurement: the first 24 of 3,000 requests met two cold JVMs, and that is nearly the whole top percent.
After a warm-up it is 47 ms and 171 to 178, at 140 to 150 MB a second.

The profile leaves some things open. Each was settled so as not to flatter the client:

- A 503 takes as long as a small request. An instant one would make retrying at once look free.
- Refused requests are counted with the others.
- A slow write takes effect at a random point of its delay, so a hedge meets both a 200 and a 412.
- A cut also swallows the answers to requests that were already under way.
