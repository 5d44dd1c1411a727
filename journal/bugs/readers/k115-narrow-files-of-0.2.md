# K115: files that 0.2 left without a struct's fields counted as sound

**Found by** a model-run review of [the earlier fix](added-struct-fields-were-left-out.md), which had left a manual step.

**How it showed.** PyIceberg's `!=` on such a field stayed wrong until somebody added a column.

**Cause.** 0.2 named those files for a schema that they lack part of, and no manifest's name tells them apart.

**Fix.** If a table's structs have grown by more than 0.2's bound, only names with the mark `whole-` are trusted. This release puts it on all that it writes for such a table. Other tables' names do not change.

**Test.** `OutdatedFilesTest.aFileThatReleaseTwoLeftWithoutAStructsManyFieldsIsWrittenAgainOnce` failed before. It imitates such a file. None from the real 0.2 was tried.

**Cost.** Such a table is rewritten once after the upgrade, even if 0.3.0 wrote all of it.
