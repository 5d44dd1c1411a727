# N353: The repeat of a stored shell commit was refused

**Found by** an independent model-run test of [N322's fix](n322-folder-newer-than-the-handle.md), which brought it in.

**How it showed.** A commit was stored, a column was then given the name of one of its folders, and the same command got `schema_conflict`.

**Cause.** The guard ran before the node could recognise the repeat.

**Fix.** It lets a commit pass whose number is used. Such a commit can store nothing, and the node says whether it is the same.

**Test.** `test_but_the_repeat_of_a_stored_commit_is_confirmed`. Its first form added the column and did not rename one. The handle then knows the name, so the folder fills the column, the rows really differ, and `commit_conflict` is right.
