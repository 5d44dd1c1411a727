# The node pulls: credit from free row memory, in fair shares

## The problem

After 30 s at twice its capacity, a cluster stored a third to a half of what it could, and did not recover. Credit came from
`request-memory`, but what was full was `row-memory`. So a node granted, read and checked an append, and then refused it, up to 2.7
million times in a run. Packs, which alone free that memory, ran at nice 5, below the thread that refused. [An earlier fix](overload.md)
for that had been lost, since no test held it. Whoever retried at the right moment got in, so quiet tables suffered like the flood.

## The design

- An ask goes to the shard first (`Admission`), and takes `request-memory` only once row memory is promised. In the other order a
  waiting flood would hold all of the port's memory. An append that did not ask waits in the same line.
- Allowances are backed. One starts at 32 KiB, doubles from a pool when the client has to ask, and halves when unused. An older client
  ignores the frame that raises it, and so asks more. An append within its allowance now takes no lock.
- A table must leave free a part of the memory that grows with its *greed*: what it has lately been let in, against the most that any
  has, times the same for its namespace. Nothing is counted until half of the memory is full.
- Packs and passes move to threads of normal priority once somebody waits (`Urgently`).

| option | verdict |
| --- | --- |
| Round robin at a full memory | Not built. Packing pauses for seconds in a burst, and with no reserve the quiet tables would pause too |
| Shares of what each table *holds* | Not built. Holdings fall to nothing at each pack, so by arithmetic a quiet table looks greedy just before its own |
| Virtual time, with savings for quiet tables | Not built. Every flooding table spends its savings at the onset, which empties the reserve just when it is needed |
| One fixed small allowance | Not built. A job that flushes every 14 ms would ask for every batch in fair weather |
| Stop reading the socket | Rejected [before](backlogs.md): pings and seals wait behind the rows |
| A relay that grants by itself, for each owner | Not built. Only the owner knows who floods, so asks are passed on end to end |

## Wrong guesses

- **Greed by past use alone.** With 40 tables in a memory of 16 turns, a flooding table's use had faded to nothing by its next turn, so it looked as
  quiet as a quiet one. What a table has waiting now counts too. It must not count alone, or small appends starve large ones.
- **Putting only 256 KiB of a stream's asks to the shard.** The offered load was then a twelfth of the truth. It is now 256 asks.
- **Proving the claim once a second while a line stands.** `LastSurvivorTest` failed, with 40 KB replayed against a limit of 30, and passed again with
  continuous proofs. I take it that replays are paced only between reads, so that short logs are not paced at all. That is left.
- **One budget for relayed and own appends.** A relay holds the owner's grant while it waits for its own, so two nodes could wait for each other. Seen by reading, not in a run.

## What each change gained

The simulator's overload at twice the capacity, one seed, before relaying. The calm burst's p99 is 2.3 s.

| build | batches a second | others' append p99, s | their burst, s |
| --- | --- | --- | --- |
| lines, greed, priority and [joining](../clients/joined-backlogs.md) | 2,151 | 1.5 | 7.8 |
| packs pause for a burst until three quarters are full | 2,151 | 1.5 | 7.8: four checkpoints are no burst |
| packs are due after checkpoints until three quarters are full | 2,145 | 1.6 | 5.4 |
| the greediest table stops at half during checkpoints | 2,167 | 1.6 | 5.3 |

The first row's four parts went in together, and are not separated. With relaying, where the calm burst takes 2.5 s:

| build | batches a second | others' append p99, s | their burst, s |
| --- | --- | --- | --- |
| allowances that start at 16 KiB, on nodes' links too | 1,895 | 4.4 | 6.8 |
| at 32 KiB and 512 KiB, and priority from five eighths | 2,013 | 2.1 | 5.3 |
| priority stays for 10 s after the last wait | 2,026 | 2.8 | 5.1 |
| rows on their way weigh on what a greedy table must leave free | 1,994 | 2.0 | 4.0 |
| in place of that, a fixed bound on them. It lost: "Bound the rows that are on their way to a node" | 1,986 | 2.0 | 6.1 |
| the weighing again, with the segmented log | 1,988 | 2.1 | 5.6 |

The last row shows that a second either way is noise, so the later steps are not proven by this table.

Real nodes, in `overload-twice`: two on one core, offered 210,000 rows a second. Four on two cores had stored 205,000 at most before. Single runs, on a crowded machine. None refused an append.

| build | rows a second | back in, s | others' append p99, s | their burst; the calm one, s |
| --- | --- | --- | --- | --- |
| the first, without relaying | 184,000 | 6 | 2.8 | 4.9; 2.3 |
| as kept, but for the segmented log | 179,000 | 4 | 3.4 | 1.9; 2.3 |
| with the fixed bound | 185,000 | 4 | 3.1 | 2.9; 1.6 |

In the last two the p99 is about 0.4 s from the flood's tenth second on. Before that the placer moved four shards, from one flooded node to the other.
With four nodes on four cores it is the load generator that saturates: nodes then stored 315,000 rows a second, and others waited 15 to 21 s.
