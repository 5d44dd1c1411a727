# A table whose bucket was down could not be dropped, and its name not used again

**Found by** seed 2161 of the simulator, as a creation that was `busy` for ever. It was first put down to the bucket that the log had left. The trace showed
the drop reading the table's own metadata.

**Cause.** A drop listed every file that the base table reaches, to find those outside the table's folders. Only format 1 put any there.

**Fix.** A cluster that did not begin in format 1 reads nothing, which also spares a large table's drop all its manifests. The cluster's striping tells, since it came with
the folders and never changes. A restore moves every file into a folder.

Giving up the listing when the bucket is silent would leave a format 1 table's files for ever after a short outage. Leaving it to the trash collector needs a new
kind of garbage, which `verify` and `accept-loss` would have to learn. So such a cluster's drops still wait.

**Test.** `BucketDownTest.aTableWhoseFilesAreInTheLostBucketIsDroppedAndMadeAgain`, which failed before.
