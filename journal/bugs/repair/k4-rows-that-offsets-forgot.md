# K4: after `accept-loss` a writer that resumed as told stored rows twice

Known from the manual, and reproduced by an independent model-run test of the operator's tools.

**How it showed.** A tablet away from its home lost appends that the base table held. Rows 2 to 4 were stored twice, and the command named no table.

**Cause.** The tablet's offsets went back, and the base table did not.

**Fix.** If the home has published a generation that the tablet has not sealed, the table is named and all that tablet's streams are
stopped, as in [K3](k3-offsets-that-count-lost-rows.md). The lost part may have opened streams too, which would resume at 0, and data files do
not say whose rows they hold. So the tablet also refuses new streams while a stand-in named `lost-streams-N` exists. The refusal gives the
`stream delete` command for it. Taking the rows out of the base table was rejected, since it destroys the only copy.

The check is made before an open is logged, not when it is applied, so every release replays the log alike. A node of the last release
honours stopped streams, but not the stand-in.

**Tests.** `test_accept_loss.py`. The script does not expect the refusal, and ends on it without a verdict.
