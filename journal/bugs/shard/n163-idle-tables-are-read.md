# N163: each change of owner reads every idle table's metadata

**Found by** an independent model-run test of the log. **It is still open.** It costs only requests.

**How it shows.** After one restart, each idle table of eight commits cost 12 GETs, where the manual promised two LISTs.

**Cause.** `Scrubber` looks for every base table's files, so that a torn copy of a cluster does not seem healthy.

**Weighed, and not built.** Without that look, or with it put off, a torn copy is found only by whoever reads it. Looking once in a period needs a stored time, which a copy would inherit.
Skipping it when a live node hands the shard over looks safe, and would spare rolling restarts. But the first owner's findings would have to travel too, and a restart of every node cannot be told from a copy.

**Test.** `KnownCostsTest` is expected to fail.
