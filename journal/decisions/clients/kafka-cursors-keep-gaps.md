# A Kafka cursor keeps its gaps, and a commit says where reading began

[A later decision](kafka-progress-lives-in-tidewater.md) replaces this.

**The problem.** A record that a cursor had passed without storing it was out of reach for good. And when the sink went back by itself, it stored records that an operator had skipped.

**Chosen.** Two rules.

1. *A cursor lists the ranges before it in which its stream has stored nothing, though a record for it may be there.* A refusal, a skip and a table that may have been made again each leave one. Storing a record and closing its gap are one append, so no record is stored twice.
2. *Only an operator's reset, or an offset that is set back, fills them.* Each commit notes where reading began, and why.

| reading began at | earlier records that a table lacks |
| --- | --- |
| an operator's offset | stay out, and leave a gap |
| a mirror's offset | stay out, and leave none, since another stream has stored them |
| a commit of 0.3 | stop the task, which cannot tell a skip from a loss |
| the partition's end | are read from the table's cursor. A table that has only an earlier topic's stream stops the task |

| the other way | why not |
| --- | --- |
| Treat every missing offset as a gap | Markers, filters and other tables' records would use the room up at once |
| Join gaps when there are over 200 | The rows between them would be stored twice. The shortest is forgotten, and a task that reads old records warns of it |
| Fail a reset once a gap is forgotten | No other table of that connector could ever be refilled |

**Cost.** A cursor can grow to a few kilobytes, which each batch carries. A reset meets skipped bad records again, and a restart can repeat more dead letters.
