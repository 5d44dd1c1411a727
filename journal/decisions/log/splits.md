# Splitting shards

*How does a shard split under load?*

## The problem

A cluster starts with 12 shards, because each costs ten log writes a second. Thirty nodes need about 90, and must get
them under load.

| way | why not |
| --- | --- |
| start with hundreds of shards | three nodes would pay for all their logs, or wait seconds for each write |
| move tables between logs | a transaction between two logs for each table, and a directory of 300,000 entries for clients to follow |
| **halve a shard's range** | chosen: one record ends the parent's log, and each child's first state is a pure function of its last |

Positions, epochs, offsets and generations carry on in the children, so streams and tickets never learn of a split.
Packs are shared, not copied. The price is that nothing joins shards again. A node with more than six writes each log
less often, so that after a shrink the bill stays level and appends wait longer.

## Which shard

Splitting the heaviest first seemed obvious. A model with one table heavier than the average shard halved the range
round that table twenty times, until the names ran out, and left twenty empty shards. Splits for count now take the
widest shard. [Placement](../control/placement.md) has the splits for load.

Whether a shard's load can be divided is judged from the rows logged since the last pack. Just after a pack that is one
log object, which may lack the big table altogether. A split cannot be undone, so it waits for five seconds of looks.

## The pause

The simulator showed that splits were safe, and said nothing of how long they take. On real machines, growing from 3
nodes to 10 at 400,000 rows/s:

| | a split | a move | worst second's append p99 |
| --- | --- | --- | --- |
| first run | 0.6 to 3.6 s | 0.9 to 1.9 s | 5.6 s |
| with the three changes below | 0.2 to 0.9 s, and one of 1.3 | 0.2 to 0.5 s | 1.6 s |

1. Each child replayed the parent from the store, although the node had just held it in memory. It now starts from
   memory. That is the same as a replay that ran at the moment of the split, so the claim and its second look are unchanged.
2. A child's first snapshot carries the rows not yet packed, and a move replays them: up to 8 s of traffic. Both now wait
   for the half second after a snapshot. A move replays 3 to 10 log objects, where it took up to 78.
3. The slowest were on nodes that had started a moment before: 13 log objects took 1,025 ms there, and 57 took 236 ms on
   a warm one. A node that joins a busy cluster now replays four shards for practice.

The second run also had a faster S3 client and a better start-up cache, so the gain is not these changes' alone. Growth
takes about 35 s where it took 22.

Not built: a successor that follows the log before the hand-over, which would leave only the claim's round trips.
