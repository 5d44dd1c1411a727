# A table had 40 commits without a round of maintenance

**Found by** an independent model-run check of the history of requests, while nodes kept restarting.

**Cause.** A round began only at a shard's walk over its tables, once a second and first at a random moment. In the simulator, with a new owner after every seventh
commit, a table that fell due at 4 went 40 commits without one.

**Fix.** A round is also queued by the commit that makes it due.

**Not done.** Commits do not wait for a round, so those that land while it runs come on top. Holding them would let failing maintenance stop checkpoints.

**Test.** `MaintenanceTest`.

**Cost.** A table that is checkpointed over ten times a second gets more rounds than before.
