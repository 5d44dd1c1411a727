# N34: a shorter `retention` deleted receipts an hour early

**Found by** independent model-run tests of the operator's tools, the log and the history of requests. After a restart
with a shorter value, the next checkpoint made an earlier receipt unreadable within seconds.

**Cause.** A receipt's time came from the setting of the node that gave it, and was stored nowhere. Its files were filed
as trash by the setting of whichever node replaced them.

**Fix.** Each log object carries its writer's retention. Every receipt rests on such an object, so the manifest keeps
the latest time that any can name, through snapshots and splits, and no file is due before it. The claim was the wrong
place for the value: in a hand-over the old owner writes it, and does not know its successor's. The lead about
`History.tidy` needed no change: what it expires becomes garbage and waits like any other file.

**Test.** `test_a_receipt_outlives_a_shorter_retention` in `proof/acceptance/test_receipt_life.py`, which fails on the
released build. The three scripts no longer show the bug.

**Cost.** One optional field in log objects and one in snapshots, which 81eacd9e ignores. Its receipts are not recorded,
so lower `retention` only one old period after the upgrade. A lower value frees storage only once the older promises
have run out. A lowered `pack-retention` can still fail a scan under way, with a retry signal.
