# A checkpoint's pass leaves pages raw while cores are scarce

## The problem

In a burst a node makes about 670 files within a second, on cores that handshakes and uploads also need. A prototype on a 2.1 GHz Xeon took a pass from 2.4 to 0.5 ms with two
changes: packs finished every page, and the pass compressed nothing. Its files were 42 to 59% larger. Three things were open: which change to keep, when to copy, and how the size comes back.

## Which change to keep

`LakeBenchmark passes`, a table of 2,850 rows, in microseconds of thread CPU and kB, on a shared EPYC where repeats differ by 15%. "Finished" makes a page of any segment in which half the values are distinct.

| | two packs, a quarter unpacked: packs; pass; size | twenty packs: packs; pass; size |
| --- | --- | --- |
| before | 1,261; 939; 252 | 1,916; 705; 268 |
| packs finish their pages | 1,525; 706; 259 | 2,149; 583; 291 |
| **the pass leaves pages raw** | 1,261; 434; 336 | 1,916; 423; 329 |
| both | 1,525; 334; 333 | 2,149; 346; 331 |

**Packs stay as they were.** Finishing saves a further 0.1 ms a pass, or 17 ms of a burst on four cores. For that, packs take 12 to 21% more CPU all the time, and every table's files grow by up to 9%, on narrow links too.

A raw page is a Zstandard frame of raw blocks, since a column chunk has one codec and the packs' pages are compressed. Pages under 1 KiB are compressed anyway, so a file of a few rows never needs writing again.
Unpacked rows skip the dictionary that a pack would give them. With both, the passes above took 374 to 432 and 435 to 480 µs, and one of 250 rows took 110 to 159 against 180 to 190.

Copying and summing the blocks is the floor, at about a tenth of the old pass or less. The largest cost above it is the file's dictionary, at 40%. Two attempts on that gained nothing beyond the noise:
hashing 256 values ahead of probing (424 and 458 µs), and a table four times as sparse (565 and 399). Joining the packs' dictionaries without removing repeats would need no hashing.
It was not tried, since a reader may take a dictionary's entries to be distinct.

## When to copy

`Scarcity` decides as each pass starts. It copies if a checkpoint waits for the pass, passes have queued for the cores within 125 ms, and no more bytes are on their way to the store than
it took in those 125 ms, or than 8 MiB. So nobody states the link's rate. A pass of 4 MiB or more always compresses: at 80 MB/s for one connection, an unpacked row's extra 120 bytes take 1.5 µs, and compressing it takes 0.5.

The first version allowed 250 ms and 16 MiB, and copied passes of any size. `third --deployed`, with its burst at 47 s, two runs side by side on a 32-core machine whose host withheld 180 to 730 s of CPU in all but the last run:

| p99 in ms | before | first version |
| --- | --- | --- |
| no limit on the link | 2,257; 2,906; 1,569 | 1,333; 1,231; 1,397 |
| node's CPU for a checkpoint, ms | 10.4; 9.5; 7.5 | 6.2; 4.7; 6.4 |
| 125 MB/s to the store | 2,296; 2,619; 2,206 | 2,662; 2,454; 2,746 |
| … its seals alone | 1,425; 1,720; 1,155 | 2,359; 2,023; 2,490 |

So it lost on the narrow link. The likely cause is that a link is shared by connection, so log writes drown among the files. The largest passes also go first, and all chose before any of their bytes counted.
A throwaway model of the cores, the shared link and the store's delays then chose the limits. Its p99, with 2.5 cores free:

| rule | 125 MB/s | 300 MB/s | 1,250 MB/s |
| --- | --- | --- | --- |
| never copy | 2,125 | 876 | 893 |
| always | 2,740 | 1,028 | 654 |
| 250 ms, 16 MiB | 2,200 | 926 | 647 |
| **125 ms, 8 MiB** | 2,137 | 898 | 681 |
| 100 ms, 8 MiB | 2,137 | 892 | 707 |
| 150 ms, 12 MiB, and no pass starts while 24 MB are unstored | 2,100 | 925 | 721 |

The chosen rule was then timed against the same build with copying and sealing from the home turned off, with the burst at 42 s, on a calm host (2 to 11 s withheld):

| in ms | never copying | the chosen rule |
| --- | --- | --- |
| no limit: p99 | 1,631; 1,436; 1,646 | 1,215; 1,376; 1,335 |
| … p50 | 1,095; 987; 1,139 | 782; 835; 887 |
| … node's CPU for a checkpoint | 7.7; 6.6; 8.6 | 6.8; 7.6; 6.0 |
| … the hot table | 1,328; 1,435; 1,372 | 1,392; 1,558; 1,443 |
| 125 MB/s: p99 | 2,597; 2,239; 2,277 | 2,468; 2,261; 2,441 |
| … p50 | 1,953; 1,447; 1,770 | 1,802; 1,847; 1,917 |
| … seals' p99 | 2,474; 930; 1,040 | 1,917; 2,081; 2,007 |

That is 0.3 s off the p99. On the narrow link the rule stays within the control's range, though its median is 7% higher, and the blob service was late in all six of those runs.
Log writes drown there without copying too. Holding files back to leave them room was only modelled, since a stuck bucket must not then stop the others' passes.

**The rule cannot tell a narrow link from uploads that lack CPU.** On three-node clusters of starved virtual machines, four nodes copied only 20, 25, 26 and 301 of about 667 passes, and no gain showed:
the p99 was 2.1 to 2.9 s, against 1.8 and 2.1 without copying. Always copying could save 0.5 ms of a checkpoint's 8 there, less what the extra bytes cost. A better signal would come from the sockets.

## How the size comes back

A file's name counts its raw bytes. Compaction never copies such a file's row groups, and a round also writes again any file that they may swell by over a tenth. `LakeBenchmark shrinking`, in bytes:

| table | compressed passes | after a round | copying passes | after a round |
| --- | --- | --- | --- | --- |
| events, 1 merge | 261,853 | 261,853 | 314,793 | 240,433 |
| events, 13 merges | 3,391,806 | 2,879,419 | 4,127,979 | 2,878,464 |
| an id and two labels, 1 merge | 5,983 | 5,983 | 25,560 | 5,969 |
| the same, 13 merges | 76,755 | 66,936 | 332,283 | 67,156 |

A table that goes on getting commits pays nothing more: its round would have joined those files anyway, and took 74 ms against 76.

A table whose commits stop gets one round of its own, if its raw bytes are over a tenth of the rest. The manifests' names carry the sum, and the version's name the verdict, so a new owner knows without a read.
That round is five PUTs and took 6 to 18 ms, in code that was not fully warm. If all 2,000 tables of every burst stopped for good, that would be $0.30 an hour and 0.06 cores by arithmetic. In the main job none stops.

**That round shrinks what readers and backups fetch, but not the bucket.** The replaced files stay until their snapshot expires, and a snapshot's age runs from the next append, since a Spark stream may have stopped at it.
So a table that is never written again keeps both copies of its last 16 commits at most. Expiring the snapshot anyway would break such a stream, to save about 300 kB a commit.

## What is left on the workers

One node under `third --deployed`, profiled on crowded cores. Between bursts packs and passes take 0.16 cores: zstd 42%, decoding the logged batches 15%, dictionaries 14%.
So making all but zstd free would save under 0.1 cores a node. In the burst the lake and the merger took 1.2 core-seconds, of which files were 57% and metadata 23%, spread thinly over JSON, Avro and the cache.
Byte templates for the metadata could save about 0.1 core-seconds, and were not built. In small rounds of maintenance, 40% is Iceberg's manifest reader, which parses each manifest's schema twice.
