# N665: A large commit over HTTP got no reply while its table could not merge

**Found by** an independent model-run test of the fixes to the nodes. N546's fix caused it.

**How it showed.** The store refused Parquet files and took logs. An 11 MB commit was stored, and had no answer after 80 s.

**Cause.** The reply waited for a checkpoint, which has no time bound.

**Fix.** It waits for 10 s. The merge stays queued after that. N546's test now waits for the base table, so that a slow machine cannot fail it.

**Test.** `test_a_large_commit_is_acknowledged_while_its_table_cannot_merge` failed first.

**Cost.** In such trouble Iceberg readers get the commit after its reply.
