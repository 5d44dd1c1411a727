# Modelling the chain of segments, with splits, packs and losses

## The problem

The eight rules of the segmented log had been checked for a log by itself, with a folder for each segment. The product differs in five ways:
all segments in a bucket share one folder and its markers, a log can end in a split, snapshots leave out packed rows, stores lose objects,
and buckets get wound back. The last two guards assumed one write at a time. The models were written beside the code, from its design note,
so that a counterexample would arrive before the code did.

## What the models found

| question | answer |
| --- | --- |
| May segments share a folder, with one marker for all? | Yes. A marker for another segment only makes a node start over |
| May a split be sent beside other writes? | No. Children find a split by listing, and it can be stored beyond a claimant's link. Sent alone, a stored split is always true |
| May a move give up the epoch's unnamed packs? | Only those whose record is not yet queued. The others are named when the move sends its records again |
| Can a replay refuse a hole that a later object vouches for? | Only after reading the hole again. A live owner may have filled it between the two reads |
| Is it enough to read back from the highest object that had counted? | **No.** This was the design, and it was wrong |

The last in full. Writes 1 and 2 are in flight. 2 lands, then 1, and both count. 3 is sent and its read-back passes. The bucket is wound back to
between the two landings, so it has 2 and lacks 1. 3 lands. The read-back for 4 finds 2 and 3, and 4 is acknowledged above a hole.
With one write at a time the highest object is also the last to land, and the old guard relied on that without saying so. The mended rule reads
back every object that was in flight beside that highest one. When no writes overlap, that is still two objects.

## Making the search fit

| version | `SPLIT` | `MOVE_AND_RECLAIM` | `TAKEOVER` |
| --- | --- | --- | --- |
| a process that stores one or two snapshots, marks and trims | 7.2 million states | not done in 60 s | not done in 60 s |
| **the trim happens as a false object is met** | 1.0 million | 5.1 million | 2.3 million |

The second is also stronger, since it allows a snapshot at every position that was served. It is sound because a marker's only effect is to make a
node start over, which any node may do at any step. PUTs land when somebody looks, for a like reason: no rule depends on finding a place empty.

Three subjects were still past 5 million states after 20 s, and were made smaller. Linking ahead has a subject of its own, two moves come with
two of the owner's writes and not three, and a hand-over has no move. The losses were checked once with six writes (20.9 and 13.0 million states,
safe), and run with five, which still catches every flaw.

## Not modelled

Liveness, so nothing here shows that a claimant cannot starve. A loss together with a move or a takeover, `accept-loss`, and the choice of a snapshot at
a cold start. The order of one sender's records is not asserted. The simulator has all of these, on the real code.
