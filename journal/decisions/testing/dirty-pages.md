# The disk that stalled every few minutes

*Why did the bench's disk stall?*

## The problem

With the blob service and three caches on one disk, `full` gave a checkpoint p99 of 3.9 s and an append p99 of 8.9 s.
With everything on tmpfs it gave 1.7 s and 0.3 s. In the bad seconds every node's PUTs fell from 330 a second to under 60,
with idle cores and nothing throttled. For a while the cause was only inferred, and the answer was to measure on tmpfs.

## Finding it

I sampled `/sys/block/*/stat` and `Dirty` in `/proc/meminfo` each second under `full`'s load. The cache never synced, since
it need not survive, and this machine lets pages stay dirty for ten minutes. So they grew by about 30 MB a second. Writing
7 GB of zeros beside the run brought the kernel's threshold forward, and it was crossed twice:

| second | MB written | the disk's flushes | MB dirty |
| --- | --- | --- | --- |
| usual | 90 to 490 | 500 to 700 | rising to 8,700 |
| first crossing | 1,600; 2,044; 2,128 | 213; 63; 174 | falling to 4,600 |
| second crossing | 1,641; 2,146 | 37; 89 | falling to 5,400 |

The kernel writes 4 GB at once, and the blob service's syncs queue behind it for three seconds. Left alone, `full` gets
there at about the time of its burst.

## Options

| option | verdict |
| --- | --- |
| keep benchmarking on tmpfs | hides it. Anything else that syncs on a node's disk would stall in the same way |
| change the kernel's settings | not a product's to do |
| sync before the pack is committed | a slow disk would then hold up packing, which today only costs misses |
| **sync each cached pack afterwards, on a thread of its own** | writes the short-lived packs too, which would mostly have been deleted unwritten |

Only the last was built. Over five minutes of `full`'s load on the shared disk, with heirs' copies doubling the cache, dirty
memory then stayed level at about 2 GB, and the worst second had 388 flushes.
