# A look-up of a busy table on a slow store chased ever newer merges

**Found by** an independent model-run test of the fix for [K8](k8-stale-look-up.md), which caused it. No release had it.

**How it showed.** A table of four or eight tablets was checkpointed three times a second, with PUTs delayed by 1.2 to 3.5 s. In three of ten runs catalog look-ups or
`base_only` scans took 25 to 45 s, and one ended in 503, while every checkpoint succeeded. In three runs the released build took at most 14 s.

**Cause.** A reader was told to try again after 3 s, and each new try waited for the merges that had been committed by then.

**Fix.** A reader keeps its aim for 25 s, nearly as long as a node holds any call. A version that fails still gives the retry signal at once. Writers wait 3 s as before.

**Test.** `SlowVersionsTest`, which failed before the fix. Four runs on real processes took at most 8.5, 8.5, 8.5 and 23 s, the last with every PUT delayed by 1.7 s.

**Wrong guess.** A table of one tablet did not show it, since its merge and its version usually share a log object.

**Cost.** The reason for a slow look-up is told later. One whose version takes over 25 s still starts again.
