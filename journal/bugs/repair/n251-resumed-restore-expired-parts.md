# A restore that was resumed much later made its staged parts expire

**Found by** an independent model-run test of the operator's tools (N251).

**How it showed.** A killed restore was run again after more than `part-retention`. A part of a few seconds got `no_such_part`.

**Cause.** Parts were dated by the destination's first run.

**Fix.** They are dated by the run that copies them.

**Test.** `test_a_resumed_restore_gives_a_part_its_whole_time` failed before.
