# `accept-loss` said only that a table "keeps rows", though it lost most of them

Found by an independent model-run test of the operator's tools, where a table lost 236 of 360 rows.

**How it showed.** A tablet away from its home lost the end of its log. Some of its rows had been published and stayed, and the rest were gone. Both `--dry-run` and the real run spoke only of the first.

**Cause.** Each table got one sentence, the first that applied, and the one about lost rows came last.

**Fix.** Every table that is named and is not gone is first said to lose rows. Each thing that is true of its streams follows. `--json` already listed it under `tables`.

**Test.** `test_accept_loss.py::test_a_table_that_is_ahead_of_its_offsets_is_named_as_losing_rows_too`, which failed before.

**Left.** The command cannot say how many rows go, since only the lost objects knew.
