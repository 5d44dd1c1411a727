# A paused node that woke after a restore or `accept-loss` had live files deleted

Found by an independent model-run test of the operator's tools.

**How it showed.** An owner froze soon after a drop or a checkpoint, which the recovery then undid. It woke for a few seconds. One `retention` later
the table's files were deleted, with rows from after the recovery.

**Cause.** An owner filed trash from its memory, with no proof that its log still stood. `accept-loss` removed only the lists that it found.

**Fix.** An owner stores an empty *permit*, proves its claim by a log write, and only then stores the list. A list deletes nothing without its permit.

1. If the recovery comes before the proof, the proof fails, and there is no list.
2. If it comes after, it finds the permit. A restore removes it with the rest of the bucket, and `accept-loss` removes it unless the list is there and sound.

A proof alone leaves the pause that follows it. Recording the lost positions in the mended snapshot was rejected: one shard empties for all its relatives, and a
restore without `accept-loss` would record nothing.

A list's due time now also allows for the store's clock. An independent model-run test of the core had seen a clock that was behind bring deletion forward.

**What went wrong.** The simulator (seed 22) found that the first form left garbage for ever: a slow list landed after its permit had been dropped as unused. An unused permit now stays for
at least a minute, and the owner looks for it again before it forgets the garbage. That left [a race](permit-dropped-under-a-late-list.md), which was closed later.

**Test.** `test_restore.py` lands a lost part's lists after the loss is accepted. The due time has no test of its own.

**Cost.** One more log write for each round that files trash, and one more write and two reads for each list.

**Left.** A paused node of the last release files lists that need no permit.

## A node that was paused while it emptied a list

A later independent model-run test of the cluster froze a node between its reading of a permit and the deletion, and restored a backup that used the listed files. The node woke and deleted the
table's current metadata. A dropped table's folders were open to the same for longer, since they are listed after that reading.

A reading now counts for one second (`Permit`). After that the permit is read again before each deletion, and once more if that was slow too. Insisting on a quick reading was rejected:
a slow store would never be cleaned. Both cases of `WokenEmptierTest` fail without the fix. It costs one or two small reads for a list that takes over a second.

**Left.** A deletion that has been issued cannot be called back, and the store offers none that depends on another object. If it is still queued or on the wire when the node is paused, it can
land after a restore. The procedure's first step, to stop every node, is what rules that out. `test_known_restores.py` holds such a deletion, as an expected failure.
