# PyIceberg cannot travel to a snapshot that it would filter wrongly

*The catalog sees no filter and no snapshot id. How can it refuse one snapshot, and keep followers going?*

Only time travel uses a snapshot's own `schema-id`. A plain scan and the manual's follower use the table's schema. So for a client whose `User-Agent` begins with `PyIceberg/`, the catalog points
the doubtful snapshots at one more schema, which no file fits. Its only column is required, and its name is the reason, which PyIceberg prints.

A snapshot is doubtful if its commit found files that PyIceberg misreads, which its summary now says (K180), or if a name in its schema has since passed to another column (N147).

| tried or weighed | why not |
| --- | --- |
| Leaving the snapshots out, or spoiling their manifest lists | Followers skip their rows, or stop for good |
| An unknown `schema-id` | PyIceberg only warns |
| Giving them the current schema | Filters then agree with the columns, but a dropped column reads as null |
| A required column of a plain type | If the wrong filter passes no row, the result is an empty table and no error. pyarrow cannot make an empty list of UUIDs, so that is the type |
| A second manifest list with one entry that cannot be opened | It would also stop a count, but must be stored, and at the commit nobody knows that a name will be reused |

**Cost.** PyIceberg cannot read those snapshots without a filter either. Other readers get the history as it is.
