Superseded by [one rule for placement](offered-load.md).

# Placing shards by load

*How is load evened out?*

## The problem

Tables fall on shards by hash, and their rates follow a power law. At ten times the load the busiest table is 0.45 of a
node's fair share, while a shard averages a third. Placing by count leaves one node far above the rest, and that node
sets the burst's p99. The goal was 1.3 times the mean, with no shard moving back and forth.

## What was chosen

There is no leader. Every node computes the same moves from the same statuses, and only a shard's owner acts. A wrong
view costs a needless move and nothing else, so a leader would have added an election and bought no safety.

- Load is bytes a second plus 6,000 for each append, with a memory of 10 s. It is kept in the manifest, so a shard
  arrives with its load and its new owner does not look idle.
- The heaviest node gives to the lightest, the next to the next. A move must close the gap by 1.3 times the shard's
  weight, so the reverse move cannot qualify without a real change in load.
- A dead node's shards are dealt by count. Nodes agree on counts at once, and on loads only roughly; two takers for one
  shard would cost a second replay in the middle of a failure.

## Moves alone are not enough

`PlacementTest` grows 12 shards to 30 nodes under 10,000 tables, for 100 placements of the tables. The figures are the
busiest node over the mean in the worst placement, and in brackets how many were over 1.3.

| the busiest table, in fair shares | 0.44 | 0.81 | 1.11 |
| --- | --- | --- | --- |
| moves; split a hot shard if each half gets a quarter | 1.29 (0) | 1.40 (2) | 1.68 (91) |
| also split on a node that no move relieves | 1.23 (0) | 1.40 (2) | 1.68 (91) |
| moves; split a hot shard unless one tablet is 7/8 of it | 1.22 (0) | 1.40 (1) | 1.51 (9) |
| **both changes** | 1.20 (0) | 1.21 (0) | 1.26 (0) |

I expected the second row to be the cure, and it changed almost nothing. The shards that needed splitting were the ones
that the quarter rule refused: a big table and some small neighbours. What matters is whether the neighbours can be
peeled off in a few splits, not whether this one split is even. The last row costs at most six more shards than 90.

## A stall looks like idleness

On ten overloaded machines shards moved 21 times in 200 s. Load is measured as what was stored, not what was offered,
so a node that had stalled looked light and was handed more. One move came two seconds after the load began, on almost
no evidence. A cluster must now stay uneven for six seconds before anything moves for load. Moves that even out a
quiet cluster's counts do not wait, so a new cluster still settles at once.

## Even load is not even room

The first 30-node run met the goal of 1.3, and its nodes still ranged from 2.3 to 3.7 busy cores. The node that received
the most bytes was among the idlest. An append had been counted as 2,000 bytes, where the sizing figures make it about
6,800, and the machines differed: in a later run one spent over three times the CPU on a row that another did.

Each node now publishes its *capacity*: its load over the share of its cores that it has been using. A shard weighs more
on a node whose capacity is under the median. That also lets machines of different sizes share a cluster.

| the share of cores, measured as | result |
| --- | --- |
| a fixed piece of work, timed | not tried: it would miss the kernel's and the host's part, which is where the machines differ |
| the whole machine's busy time | not tried: nodes that share a machine would all look equally busy, whatever they held |
| the threads that appends keep busy | a node that was out of CPU for a whole run looked 14% slower than its peers. It had lost the rest to the collector, the compiler and the host |
| **the whole process, less scans, plus time stolen by the host** | the same node's figures give 48% |

A node also counts as at least 0.6 busy when all its connections are in use, and in proportion below that.
Scans are left out because they follow a table's home: a node would hand the scanned shard on, and the next would too.

Three things went wrong on the way.

1. **The measure feeds on itself.** Some of a node's CPU does not grow with its load. A node that measured 1.6 times as
   fast as its peers was given twice their load, and then measured 2.4. Differences now count to the power 0.8.
2. **A stall still looked like idleness,** when capacity was a slow mean and load was not. An overloaded node's load halved
   while it refused appends, and it was handed a shard. Capacity is now the present load over a slow mean of the share, so
   a node's weight follows its CPU. The six seconds of unevenness are also counted for each giver and each taker. One
   count for the whole cluster had always run out, because some move was always due somewhere.
3. **The right move waited 25 s.** A shard moves only just after a pack, and the heaviest of several near equals kept
   changing. One that can move at once is now preferred to one that is slightly better.

## Noise that looked like speed

At 30 nodes on equal VMs, ten shards moved between the start and the first burst, which came at 90 s. Nodes with the same load measured
15% either side of the median, as their neighbours on the host came and went. In the burst every neighbour is busy, and the nine nodes that had
been given a fifth shard finished 95% of their checkpoints in 5.1 s on average, against 3.8 s for those with four and 3.5 s for those with fewer.

The first 12% of a difference is now ignored. In the next run two shards moved before the burst. Its p99 was 6.0 s against 5.9, so the gain is
fewer moves and nothing else: the tail passed from the takers to the slowest VM.

A node used to split a shard for relief only while no move was due anywhere, and in a large cluster one nearly always is. A slow node with two
large shards stayed at 1.3 to 1.45 times the mean for 70 s. It now asks only whether any of its own shards would fit the lightest node.

A node can also be full with cores to spare: see [slow links](slow-links.md).

## Left as it is

A table that is scanned or checkpointed all the time weighs no more than one that is not. A dead node's shards are dealt
without regard to capacity, because their heirs must be known in advance.
