# A restore owns its table until that is whole

`restore --table` used to fill a table that was open to all, and a second run guessed whether an existing table was the first one's. Both lost rows.

Now the table is created with a mark in its rules, `restoring`, which names the source. While it is there, every tablet refuses all writers but the restore's transaction.
The last step clears it, and the other tablets hear of that with a copy of the schema. So a marked table holds nothing that anyone was told is stored, and the next run drops it and starts over.
That drop names the mark, and the log refuses it once the mark is gone, so a late one cannot take a finished table.

| option | why not |
| --- | --- |
| carry on in a table that has the same mark | The rows are staged again anyway, and a live cluster is never the same source twice |
| derive the table's id from the source | It meets its own tombstone after a drop, and keeps no writer out |
| answer writers with a retry signal | After a killed restore they would wait for ever, and say nothing |

## The definition

Former names, the names of partition fields and the digests of posts all depend on earlier schemas. The command creates the table with the first, and repeats each change by the ordinary calls.
Sending the whole history in the creation would save those calls. But nodes would have to check a history from a client, and a long one fits in no call.
