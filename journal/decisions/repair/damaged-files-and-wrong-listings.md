# A page with two readings, a file that cannot be rewritten, and a store that lists wrongly

## A page that is valid both as indexes and as plain values

Footers of 0.3 do not count a chunk's pages of indexes. A last page of a few indexes can be just as long as its values would be, so one damaged byte of its header changed them unnoticed, in a file that is read by ranges.

| option | verdict |
| --- | --- |
| Refuse such a page | Sound old files would no longer open |
| Read every old file whole | A footer does not say that it is old: today's chunks of one page have no count either |
| Rewrite old files | Leaves receipts and backups as they are, and rewrites whole tables for a rare page |
| **Find the page, and only then read the file whole** | Chosen |

Only the two pages at the change from indexes to plain values can be in doubt, and the first page never is. A node that finds one takes the row group from the whole file, which has a checksum in its name.
A client that finds one in bytes from the store turns to the node, as it does for any page that it cannot decode. So Python still needs no CRC-32C. The whole file is outside the scan's allowance of memory.

## A dropped column in a damaged file

Maintenance cannot rewrite the file, and deleting it would lose rows that a replica could still bring back. Only the table's owner can choose, so `table give-up-file` removes the file and counts its rows.
It is a delete that names a file, so the counts that `verify` checks, the purge of older snapshots and the audit log needed nothing new. The node first reads the file, and refuses if it is sound.
The command sends a filter that passes no row. My first design sent one that passes every row, and a node of 0.4, which does not know the field, would have emptied the table.

## Listings

A node listed once at its start, and ignored the answer. On a store that answers "after this key" with an empty page it never became ready, and a replay relies on the order too.
It now stores five keys side by side, and lists them from the start and after the first. With three keys, a store that shuffles would pass one start in 12. With five it is one in 2,880.

## Not done: an upload that lands after the sweeps

Such a stray can hold rows that were erased since. The ledger cannot name it, if it is a late copy of a file that was committed and then deleted. So a sweep would have to delete what nothing reaches.
That needs every snapshot, every tablet's merges, the staged parts and the trash, read in the order in which files pass between them, and must spare what an accepted loss left. A mistake there deletes live rows,
and the stored objects were changing in the same release. `verify` lists strays, and the manual names them among the copies that remain.
