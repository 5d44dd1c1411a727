Superseded in part by [recovering](recovering.md): a starting node no longer hangs up, a cut is told by evidence, and a full heir inherits.

# Why a cold restart took minutes

*Why did restarting every node take minutes?*

## How it was measured

`cold-restart` with TLS, day partitions and the strict store: every node is killed and wiped at 55 s, and started at 65 s. Three nodes of 4 cores, the
store and two load machines had a virtual machine each. Their network is a tunnel that costs each node most of a core and carries some tens of MB a second, so the
figures are far worse than one quiet machine's. Each row is one run, and rows differ in other work too. They show causes, not gains.

| build | takeovers | shards after the restart | longest write gap |
| --- | --- | --- | --- |
| 0.1.0 | 3 to 14 s, and again later | one node claimed all 12, eight of them from live peers | 2.4 million appends never acknowledged |
| each node takes back its own; native TLS; 30 s packs | 17 to 28 s | one node dropped its four as "cut off" | 132 s |
| and one connection to each node | 4 to 37 s, and some failed and began again | dropped and dealt again | 208 s |
| and the port shut until the shards are back, a window of 24 reads, and no "cut off" just after a start | 3 to 18 s | **each node kept its own four, and no shard moved** | 88 s |

## The causes

1. **Handshakes starved the replays.** In 0.1.0's first minute, 31 to 44% of a node's CPU went to TLS handshakes and 21 to 39% to the compiler, and at most 4% to replaying.
   A node now hangs up on TLS clients until it has its shards, for 12 s at most.
2. **The first node up took everything.** Its peers' ports were shut for half a second, so they were dead. A node now takes back what its last heartbeat
   lists, and leaves the rest for 3.6 s.
3. **Busy looked like cut off.** Pings went unanswered, so a node left its shards to the others, without a log line. That is the "silent drop" seen with TLS.
4. **Replays timed out together.** Each fetched 128 objects at once, for every shard, over one link. After 30 s the takeover failed and began again:
   119,000 reads in that run, against 31,000 in the last.

My first way to hang up closed the channel before it had an event loop. That threw, and the client waited for ever.

What is left is arithmetic. The process takes 7 to 9 s to start on these machines, and a node must read up to 30 s of its logs. Then over 30 s of writes
are waiting, and the nodes were already using three quarters of their machines. The aim of 10 s is missed.

## The same fault after one death

With one node killed in a burst, the two survivors served its shards 0.8 s after they noticed. Five seconds later one of them had missed the other's pings, counted
itself cut off, and gave up all six shards. It happened again with a frozen node. A cut that comes with a death, a burst or a full node must now last 29 s, and one in a calm cluster still 4.8 s.

In the one kill run since, no shard was dropped, but it was no faster: a checkpoint p99 of 31 s, against 24 s. One machine had been behind before the kill. One heir was
full, so the other took all four shards, and took 2 to 9 s over them. Whether a full heir that has followed the log should really pass its turn is open.
