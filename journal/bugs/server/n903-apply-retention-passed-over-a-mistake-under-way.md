# N903, N921: `apply-retention --overwrite` passed over a mistake that was still under way

**Found by** an independent model-run test of N731's fix. 0.3.0 has the same code.

**How it showed.** A default of 30 s was applied by mistake on a slow store, and the command was stopped. The admin applied 30 days again, and was told that no table needed it. The 30 s then landed, and removed every row.

**Cause.** Both clients left out a table that was described as having the default, so they sent nothing that would wait for the earlier change.

**Fix.** With `overwrite`, such a table is sent the retention that it has. That waits for earlier changes, and if one was made, the table is read again and gets the default.

**Test.** `CorrectedRulesTest.aDefaultThatIsAppliedAgain…` and `test_overwriting_waits_for_a_change_that_was_under_way` failed first.

**Cost.** One more call for each such table. As with N731, the mistake holds for the moment between its landing and its correction, and rows that it removes then are gone.
A model-run test of the fix found two more costs, which stay. A dry run with `overwrite` now needs an `admin` token (N921). And one table's stuck change made the command take 30 s, against 3 s.
