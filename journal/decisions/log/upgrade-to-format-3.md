# The upgrade to format 3 stops every node once, and claims every shard

## The problem

The manual said that later upgrades roll. No change of format could: envelopes always named the newest version, and unknown fields were dropped in silence. The last release rolled
only because it changed no stored meaning, and that still cost about 250 lines that asked "may an old node be running?" in tokens, tickets, reinstalls, trials and the handshake.
The work ahead changes the log, placement and the peers' protocol, so rolling would need two of each.

So this upgrade stops every node, like [the last change of format](upgrading.md). That one only refused running old nodes and rewrote `cluster`. Reading what a *paused* old node does
when it wakes showed two holes.

1. It keeps acknowledging on any shard that no new node has claimed yet, and can claim those itself.
2. It cannot read the new heartbeats, counts those nodes as dead, and five minutes later deletes their heartbeats, again every ten seconds. A node without one is a stranger to its peers.

## Options

| for the shards | |
| --- | --- |
| Leave it: new nodes claim everything within seconds | Not while a bucket fails them, and the next log format cannot follow a writer that it does not know of |
| List each log, and put a claim after its last object | No replay, but it repeats rule R4 and the checks for a short log. A claim on a short log hides the loss, and takes the position that a put-back object needs |
| **An ordinary takeover of each shard, for nobody** | Built. It adds no safety logic. It costs one more replay of each shard, which is short after a clean stop |

Every upgrading node writes the same claim, so they do not displace each other. Each starts at random shards, and passes over a log whose last object is already of format 3.
That look also keeps a slow upgrader from displacing a new owner. If it loses that race, the cost is one takeover. A damaged shard is left alone, and does not keep the others down.

| for the heartbeats | |
| --- | --- |
| Tolerate the deletions | Spurious takeovers, and lost evidence of how far logs had come |
| A prefix of their own | Every reader of evidence, and operators' bucket policies, would have to know two |
| **One folder down, `nodes/v3/`** | Built. An old node lists them, but deletes by address, which names a key that does not exist. Commands that list `nodes/` see both kinds |

The folder also removed the need to *ignore* old nodes: the handshake looks only there, so one is never admitted.

**The order.** Fencing first and rewriting `cluster` last was the first plan. An old node that its supervisor restarts in between would then serve some shards and refuse others, while new
nodes refuse to start beside it. So `cluster` is rewritten first, in the new envelope but at the old level, and that one write is the point of no return. A node that finds it so does not look for running
old nodes again, or a woken one could block the upgrade for ever.

`identity` is written in the envelope of the level that it names. Otherwise a new node that refuses could leave an object that the running release cannot read.

## What was run

| test | shows |
| --- | --- |
| `test_upgrade.py` | With the last release's Python, Java and piped jobs writing: the old manual's rolling steps end in the refusal, with nothing of format 3 stored; the jobs get no error and every row is there once; an old node then refuses to start. A woken old node, while every new claim is refused by the store, acknowledges nothing and adds nothing to a log |
| `test_upgrade_history.py` | The history check, under faults, with that release's client |
| `UpgradeTest` | Children that nobody had claimed, an upgrader that dies or stands still, and a bucket that is down |

The time that an upgrade takes at full size was not measured.

**Not ours to fix.** A woken old node still answers its clients, with `corrupt` for the claim that it cannot read. The manual says to kill it.
