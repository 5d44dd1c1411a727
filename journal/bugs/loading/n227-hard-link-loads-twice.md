# Two hard links to one file were both loaded (N227)

Found by an independent model-run test of the clients. A folder with a `latest.csv` made by `ln` gave every row twice.

**Cause.** Files were told apart by their real paths.

**Fix.** They are told apart by the file system's key. Two such names are refused, since a deduplicator also links files that are merely equal.

**Test.** `test_two_hard_links_are_refused_unless_their_folders_tell_them_apart` in `test_load_choices.py`, which fails on 0.3.0.
The finder's script does not expect a refusal, and now stops at it.
