# A second `accept-loss` did not name the holes that a killed one had found

**Found by** an independent model-run test of the operator's tools (N242).

**How it showed.** The command was killed between two shards' states. The next run listed a table of posted rows only as one that may lose its last rows, though half of its older ones were gone.

**Cause.** Mending a shard removes the signs of a hole. A rerun recalled only stopped streams and transactions, and posts leave neither.

**Fix.** A run stores what it names before its first state, and deletes that last. A later run adds it to its own report, with the retentions that were turned off.

**Test.** `test_a_run_that_is_killed_leaves_its_report_to_the_next` failed before.
