# A shell follower that obeyed `rows_replaced` counted a day twice (N127)

Found by an independent model-run test of the command line. The refusal named one day. By the second scan a backfill had replaced another, which no message ever named.

**Cause.** The advice was to scan again, and each `scan --since` takes a new checkpoint. The filters belong to one receipt.

**Fix.** The node's message says to scan the same receipt. The command line prints that scan, with the pinned name, and the position to go on from.
It avoids the form `position: ...`, which a script may save without looking at the exit code.
A scan with `--include-replacements` and no pinned name lists the filters of the receipt that it took.

**Not chosen.** Refusing that last form would break followers that merge by key, and always give the flag. So a script that was written for 0.3, and ignores what the second scan prints, must still be changed.

**Cost.** That form makes one more small request.

**Test.** `test_a_follower_hears_of_every_replacement_whose_rows_it_gets` in `test_shell_jobs.py`, which fails on 0.3.0.
