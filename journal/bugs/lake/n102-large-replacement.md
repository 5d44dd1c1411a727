# N102: replacing a quarter of a million files broke the table

**Found by** an independent model-run test of tables.

**How it showed.** The commit succeeded. From then on no checkpoint of the table ended, and no backup of the cluster.

**Cause.** A snapshot names the files that it drops in one string. Jackson writes any string, but by default reads none of over 20 million characters.

**Fix.**

- Nodes read strings of any length, so a broken table works again. The catalog leaves such a string out.
- No commit writes one, since Iceberg's Java library and 0.3.0 have the same limit. A replacement that needs one gets `limit_exceeded`. A delete or an expiry leaves the other files for its next round.
- Snapshots with over a megabyte of keys go to a history segment in the next round. That takes the long string out of a broken table's metadata file, and spares later commits from copying it.

**Rejected.** An object of its own for the keys needs a new format level, and a commit would still hold every entry in memory. Spreading the keys over extra snapshots only moves the limit to the heap.

**Tests.** `LargeRemovalTest`, whose three cases failed before. It uses 2,100 long keys in place of 260,000 short ones.

**Cost.** A replacement has a stated limit of about 200,000 files. The limit is on the keys' characters, so it is not an exact count.
