# N521: Repeats in their order still moved a cursor back

**Found by** an independent model-run test of N482's fix, which caused it.

**How it showed.** Cursors Z, A and B, all with `sequence` 1 and with a row after Z, were sent again in order. The stream ended at A.

**Cause.** Z's repeat became the last admitted batch, and was at another place, so A was compared with nothing.

**Fix.** The last admitted batch counts only at its own place. Otherwise the saved cursor does.

**Test.** `test_nor_do_repeats_of_several_in_their_order`.
