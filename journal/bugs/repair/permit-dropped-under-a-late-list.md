# A trash list that landed while its permit was being dropped left its garbage for ever

**Found by** the simulator, on 5 of 12,000 new seeds. 7002512 was the first. The race came in with [permits](woken-node-files-trash.md), so no release has it.

**How it showed.** `OnlyLiveDataRemains` failed with a pack or a table's old metadata. Each of the three traces that were read had a pause of minutes or hours between a permit and its list.

**Cause.**

1. After the pause the permit is long overdue. An emptier looks for its list, finds none, and sends the permit's deletion.
2. The list lands. Its owner reads the permit, finds it, and forgets the garbage.
3. The deletion lands. The list now deletes nothing.

The entry on permits had noted this window and left it. A pause makes it likely, since both sides wake at the same instant.

**Fix.** No emptier gives up on a permit until the store's clock is a minute past its due time. So the owner forgets garbage only if the store's clock cannot have come so far,
and otherwise files it again. Taking the list's key with a conditional write before the deletion would also have worked, but needs an order among deletions that a batch does not give.

**Test.** `LateTrashListTest`. Its first form held the list's upload for a minute, and passed without the fix: the upload timed out, and the owner filed again. It takes a pause.
The five seeds pass on the build that failed them, with only this change.

**Cost.** A filing that takes over a minute past its due time is made twice.
