# A stream that is behind joins its batches

A stream that had waited 25 s sent its backlog in the small batches in which it was made, and most of a small append's cost does not
depend on its rows. So a backlog cost as much as live traffic, and a node at its capacity never caught up. [A first version](../shard/backlogs.md) was never released.

A stream is behind while its oldest append is 500 ms old, or its last took that long. It then keeps two appends under way, and joins the
rest up to 256 KiB.

| option | verdict |
| --- | --- |
| No clock: always two small appends under way | Not built. A job that flushes often would wait an extra log write in fair weather |
| Behind only while the oldest is late | Not built. After each answer the stream would send half a second of small appends again |
| One append under way while behind | Not built. A job that flushes once a second would wait twice for a node that takes 1.2 s |
| Join what has been sent | Unsafe. A late copy of the first part may be stored, and the joined one then overlaps |

A joined append takes its first part's offset and sequence, and the last cursor of any part. Once sent, it is repeated unchanged, so
its digest is too. If the node finds it bad or too large, it is sent again in its parts, so that a bad batch takes no earlier one with it
and the error's row number is the job's own. The digest check allows that, since it compares only equal ranges.

Java decodes and encodes, which was 11% of the load generator's samples in an overload. Python splices the encoded columns, since the
job may have changed its dicts by then. A test compares that with encoding all the rows at once, on 200 drawn schemas.

The simulator first reported a lost cursor. Its client marked "no cursor" with a text that it removed on the wire, which the library
rightly took for the last cursor. The mark now carries the last real cursor.
