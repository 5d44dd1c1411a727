# K123: A busy node's live heap grew all through the soak

**Found by** the hour's soak, in which the live heap rose from 155 to 219 MiB.

**Cause.** We ran the soak again, took heap dumps, and charged each object to the field that holds it. In 22 minutes the heap went from 177 to 213 MiB. Logged rows and the cache of versions, which we had suspected, stood still.
The pooled workspaces of the Parquet encoder went from 9 to 16, and from about 16 to over 50 MiB. Their buffers only grow, and one was let go only after 10 s without use, which a busy node rarely gave it.
A third dump, 22 minutes later, had 14 of them and 192 MiB. So this was no leak, but a slow climb to about 10 MiB for each of twice as many workspaces as cores.

**Fix.** A workspace is let go 10 s after it was made, used or not.

**Test.** `WorkspaceTest` failed first.

**Cost.** Each workspace grows its buffers again every 10 s.
