# A split shard's marker names no claims

*Why did a node that remembered a lost row carry on, once in several runs?*

`test_a_node_that_finds_its_log_carried_on_without_its_rows_stops` failed once, in the case where the shard splits after the store was wound back. The node started, said nothing, and served.

`StartupLogCheck` holds the position on the node's disk against the claims in the newest snapshot past it. Some time after a split, `AncestorCleaner` replaces the parent's last state with a marker,
which has no claims. `ClaimHistory.includes` takes no claims for no objection, because old snapshots had none. So the check passed. The test stopped its nodes about 3 s after the split,
and the cleaner's first round comes at a random point of 20 s, so the test usually won the race. In real use the marker is nearly always there, and 0.4 has the same code.

| option | result |
| --- | --- |
| Keep the claims in the marker | A change to the stored format, and no help with markers that exist |
| Read a child's snapshot when the parent's is a marker | Chosen. A child has its ancestors' claims, and a marker is stored only once both children have snapshots |

A new case of the test waits for the marker. It failed without the fix.
