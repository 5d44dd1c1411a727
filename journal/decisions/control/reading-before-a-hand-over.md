# A successor reads the log before it is handed the shard

## The problem

`rolling-restart` kept appends waiting for 2.5 s at the p99, and 3.1 s after its first half minute. The nodes' logs and the timeline showed two causes.

1. The owner stopped serving, and only then did the successor begin to read. The successor is usually the node that has just started, since it is empty.
   It was handed five shards within a second, and took 0.6 to 1.9 s over each, in code that it had never run.
2. The stopping node ended 0.4 s later. Its 200 jobs dialled at once, most of them the same cold node, and waited up to 5 s.

## The design

- The owner asks the successor to read the log, and serves until it has. The takeover then goes on from that replay, as a standby's does.
- A successor reads one log at a time for an owner.
- A node that has no shards left relays for a moment more, and closes its clients' connections 15 ms apart, within 4 s.

I first thought of making the successor the standby. But a standby waits 6 s before it reads, and a stopping node places its shards without a map.

## What went wrong on the way

| version | what happened | now |
| --- | --- | --- |
| The hand-over followed the answer, whatever had happened meanwhile | A node was set aside while it read, and was then handed the shard | It must still be a taker |
| A stop was hurried 4.8 s after it began, as before | Going one at a time took longer than that. Six shards with long logs then went at once, took up to 5.2 s, and got their new owner set aside: a p99 of 6.5 s | It is hurried after 4.8 s without progress |
| A shard had to be freshly packed at its turn | Waiting shards were packed again every 2 s | Once is enough |

That bad run was on a machine so crowded that the load filled the nodes' cores before any restart. So the next had half the load and no burst at second 45, which used the cores as much as the first run had.
Its p99 was 0.44 s, and 0.96 s afterwards. Takeovers took 0.15 to 0.7 s. The three changes were measured only together.

The whole scenario, with six nodes on a quiet machine, then gave 0.91 s, and 1.01 s afterwards. An earlier run like it had given 1.9 and 5.5 s.
The price is slower growth: the cluster of `ScaleTest` took 17 s to settle, where it had taken 9.
