# N103: The disk cache served another pack's rows

**Found by** an independent model-run test of the log.

**How it showed.** A running node's cache folder was cleared, and a second node started on it. The first node then answered a scan with the other's rows, and a checkpoint merged them for good.

**Cause.** Every run numbered its files from 1 and opened them later by name. A block's checksum lies beside the block, so any sound block of the same length passed. The lock was a file in the cleared folder.

**Fix.** The cache keeps a checksum of every 16 KiB in memory, and a read that does not match is a miss. File names also hold a random id of the run, so two nodes do not spoil each other's files.
The names alone would have ended the case that was found, but not a file that is overwritten in place. A header with the pack's key was rejected for the same reason: an open file is not opened again.

**Tests.** Two cases of `DiskPackCacheTest`, both seen failing first: two caches in one folder, and a byte changed in an open file. The finder's script passes.

**Cost.** 256 KiB of heap for each cached GiB. A read is rounded out to whole chunks and copied once more.
