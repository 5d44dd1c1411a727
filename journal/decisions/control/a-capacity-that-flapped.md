Superseded by [asking the node why it is slow](why-a-node-is-slow.md).

# A node's capacity halves or doubles

## The problem

[A capacity that follows the host](frozen-starved-and-full-nodes.md#a-half-starved-machine) had been tried only in the simulator, where a machine loses the same share all the time.
[On thirty real machines](thirty-nodes-beside-a-control.md) it changed about a hundred times in a run, and a shard moved about every 2 s with no fault on. I had set the threshold at a fifth,
which is just what a busy host withholds from an ordinary guest, in fits of 10 to 20 s.

## The options

Each node had recorded the kernel's times once a second. I replayed three runs of thirty nodes through each rule. Of 352 cases of a node in a burst, ten got under 65% of the time that they wanted.
*Foreseen* counts those whose capacity was lowered 5 s before. *Needless* counts lowered ones that then got over 85%.

| rule | memory, s of work | changes in a run | foreseen, of ten | needless |
| --- | --- | --- | --- | --- |
| quarters, once 0.2 out, as it was | 5 | 104 | 9 | 103 |
| the same | 20 | 28 | 7 | 124 |
| the same | 60 | 11 | 7 | 49 |
| the same, falling quickly and rising slowly | 5 and 30 | 50 | 10 | 248 |
| quarters, once 0.375 out | 10 | 18 | 7 | 18 |
| halves, once 1.6 times out | 5 | 44 | 6 | 10 |
| **the same** | **8** | 27 | 6 | 12 |

My first guess was a longer memory. But a minute's memory needs half a minute of work to notice a machine that has lost half, and it still lowers sound ones.
Quarters with the wider threshold do a little better here, but a node that rises to three quarters can never rise again.

**The price:** a machine that steadily loses a third keeps its whole share. The rule was chosen on the traces that it is judged by, a replay cannot show what the moves change, and it has not run on separate machines.

## An heir that hands its shards on

In the worst burst there, three nodes were killed, and two heirs each handed an inherited shard on within 3 s. The next owners had not read those logs, and took 4.4 and 6.4 s.
A node holds a move back while checkpoints are queued, and presumably none was at that instant. And one whose calls queue does not wait for its successor to read the log,
which `KnownHandicapsTest` now holds as an expected failure. The same story passes when nothing queues.
"Try having an heir hand nothing on for some seconds" showed no gain in the simulator. With two of twelve nodes killed, three seeds' bursts took 4.9, 4.7 and 4.6 s, against 5.2, 4.6 and 4.4.
The simulator did not show the slow replays either, so this does not refute it. It stayed out for want of a run that shows a gain.
