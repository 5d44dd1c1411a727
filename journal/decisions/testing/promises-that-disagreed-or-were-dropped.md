# Promises that disagreed, or had been dropped

A model-run reading of the manual listed pages that disagree (X1 to X17), and promises of 0.2 that had gone from it (X29 to X32).

**Dropped promises.** An independent model-run test tried each on real processes, and all held, so they are back in the manual.
It did not measure a token's 16th, read the wire between two clusters' nodes, or try a Java scan of a table that was made again.

| id | what we did |
| --- | --- |
| X1 | Fixed over HTTP, and for recent offsets on a connection. See N168 |
| X2 to X4 | These define the brief's words, and agree with it: a checkpoint is what brings rows to the base table |
| X5 | `rewrite-wait` no longer decides an answer (K114). The page now names the two settings that say how long a promise lasts |
| X6, X8 to X12, X15 to X17 | One page had left out what another said. Each now says it, and no behaviour changed |
| X7 | Idle logs were fixed (N111, N366). The list of remaining copies now has `given-up/` and strays |
| X13 | The promise stands, and K131 is the bug against it |
| X14 | It belongs to K113 |
