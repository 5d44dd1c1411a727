# K146: one run with a long `retention` stopped the deletion of all later files

**Found by** a review of [N34's fix](n34-shorter-retention-deletes-receipts.md), as a lead.

**Cause.** The manifest keeps the latest time that any receipt can name, and no file was due before it. So after a year's `retention` had been lowered, a shard deleted no
file for a year, even one made long afterwards.

**Fix.** A file that the present owner uploaded can be reached only by that owner's receipts, so it waits only for those. The owner keeps their latest time itself, since
its clock may have gone back. The key tells who uploaded a file, so no format changes.

Freeing every file from after the last long promise was rejected. With two lowerings in a row it would break the middle one.

**Tests.** `ReceiptLifeTest` has the lowered setting and the clock that goes back.

**What remains.** A file that outlives the owner who uploaded it, and a dropped table, still wait for the longest promise. `ReceiptLifeTest` has the file, as an expected failure.

To free them, each file would need the longest promise that was made while it lived. A guess that is too short deletes files under a valid receipt.

**An idle table's raw files** also stay, beside their compressed copies (`CopyingPassTest`). The last append's snapshot names them. A purge would free them in one line, but a Spark stream that has caught up stands at that snapshot, and would fail.
