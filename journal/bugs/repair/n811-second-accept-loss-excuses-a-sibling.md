# N811: A loss that was accepted in one child excused an older loss in its sibling

**Found by** an independent model-run reading of [N587](n587-accept-loss-silences-a-disk.md)'s fix, and then reproduced. No release had it.

**How it showed.** A log lost a row that only one node's disk showed, and that node stayed away. `accept-loss` ran for another shard, the log split, and `accept-loss` ran for one child.
The node then started without a word, and a table of the other child lacked its row, though no run had named it.

**Cause.** The second run deleted the note that the first had taken the parent for whole. Both children went by that note.

**Fix.** Each log that a run takes for whole first gets its own copies of its ancestors' notes. The deletions follow all the copies, so a killed run loses none.

**Test.** `test_a_loss_that_was_accepted_in_a_child_excuses_none_that_its_sibling_inherited` failed before.

**Cost.** One more listing for each shard in a run. The disk does not say which child's rows it shows, so the third run names the tables of both.

**A first version hung `UndoneChildTest`,** which a whole run of CI showed. It stored the notes from a listing's callback, on the store's own thread, and that test waits for each write. The command now lists first, and writes from its own thread, as it does everywhere else. The test is unchanged.
