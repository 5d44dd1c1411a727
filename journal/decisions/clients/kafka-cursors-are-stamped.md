# A Kafka cursor says where it was written

[A later decision](kafka-progress-lives-in-tidewater.md) replaces this.

**The problem.** Only Kafka's commit could show that a table had gone back. A commit has 4,096 characters, comes late, and is erased when an operator sets the offset.

**Chosen.** Each cursor ends with a stamp of two words, which is stored with its rows.

1. *Its home:* a hash of the table's id and of its tokens' era. Every restore changes the id, and an accepted loss makes the tokens leap. A cursor that is away from home has been through a repair.
2. *Its reading:* an id that the commits keep until the offsets are set or reset. It is written once the reading has passed the stream's gaps, and that reading fills none afterwards.

| a cursor that is away from home | the sink |
| --- | --- |
| is of a table that the commit had no room for | treats it as one that has lost records |
| has gaps, and is of an earlier reading | stops, unless this reading began before the gaps and has not yet met the table |

The stop is stored in the cursor with the reading's id. So a restart stops again, and an offset that is set afterwards is an answer. This replaces the commit's notes of filled gaps.

| the other way | why not |
| --- | --- |
| Keep the whole list in the commits of further consumer groups | It needs rights that connectors of 0.3 lack, and Kafka deletes the commits of a group without members |
| Stop at every restored table with a gap | One dead letter would do it |

**Cost.** A cursor is 19 characters longer. After a repair, an operator who sets offsets to keep a skip answers for each stream with gaps in turn, whereas one reset answers for all.
Among over 200 tables, each repaired one that stays quiet for longer than Kafka keeps records stops the task once. A tablet's millionth open also begins an era, which matters only in those two cases.
