# N49, K18: a transfer over a slow link was cut off and begun again for ever

**Found by** an independent model-run test of the log (N49), and the runs on thirty machines (K18).

**How it showed.** A node that replayed 135 MB of large log objects at 4 MB/s never served the shard, though the link carried the log
several times over. Uploads did the same under 1 MB/s. One slow blob service was sent connections until it had no descriptors left.

**Cause.** An attempt timed out by its age, whether or not bytes were moving. A whole object's size is unknown when it is asked for, so it was allowed no
time for its size, and was hedged as readily as a heartbeat. Each timeout closed a connection and opened another. A connection that was still being made
outlived its request, and nothing counted those. A lane's window also grew on every answer, however slow.

**Fix.**

- A reply is a `Transfer`, which says how long it has stood still. The timeout now runs from the last byte that moved.
- The kernel takes megabytes of an upload at once, so the connection asks it (`TCP_INFO`) whether data is still leaving and being acknowledged.
  Limiting the socket's unsent bytes would have shown the same, at a price on every fast upload.
- Behind a proxy that takes a whole body, nothing shows. There `FairShare` lowers its guess of the link after a timeout, twice by four, and raises it when a transfer beats it.
- Once an answer announces its size, it is hedged as objects of that size are: two second copies, where it was twenty.
- A pool makes at most 64 connections at once, and other requests take the next that is free. Attempts of over 2 s narrow a window back to 64.

**Tests.** `SlowStoreTest`, on a virtual clock, fails on every run without the fix. The two expected failures that it replaces had a fake network that could
not show progress; their sizes and speeds are kept, and they now also forbid any failed attempt. `SlowLinkTest` in the store's module checks real sockets.

**What failed.** The first version still gave up on a long transfer that broke once, since its 30 s of patience had gone on making progress. They now start afresh, three times at most.

**Cost.** A connection that trickles is no longer replaced by a timeout, only raced by a hedge. After large uploads have timed out beside small ones that worked,
a lost one can take sixteen times as long to be noticed, until one gets through quickly. A proxy that holds back a whole *answer* for over 20 s still defeats a read of unknown size.
