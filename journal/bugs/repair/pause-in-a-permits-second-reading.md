# A node that was paused during its second reading of a permit deleted live files

**Found by** a model's reading of [`Permit`](woken-node-files-trash.md#a-node-that-was-paused-while-it-emptied-a-list), and reproduced in the simulator. It has not been tried on real processes.

**How it showed.** The store was slow to give a trash list and its permit, so the node read the permit once more, and was paused. A recovery removed the list. The node woke to the old answer and deleted the listed files.

**Cause.** The second slow answer counted whatever had delayed it, so that a slow store would still be cleaned.

**Fix.** The node looks at its clock four times a second while it waits for that answer. If it has stood still for a second, it asks again, as often as that happens. A store that is only slow is cleaned as before.

**Test.** `WokenEmptierTest.itDeletesNothingOnASecondReadingOfItsPermitThatItSleptThrough` failed before. `aStoreThatIsOnlySlowIsCleaned` guards the other side.

**Cost.** One small read for each such pause.
