# Restoring a backup from before the upgrade hung every running client

Suspected from the code, and shown by an independent model-run test of the operator's tools.

**Cause.** Such a backup has no `identity`, so the first node drew a new id, and clients took the cluster for another.

**Fix.** A cluster that has run takes its id from its first claim, which is never deleted and holds a random run. The URLs alone would give two
clusters at different endpoints one id.

**Test.** `ClusterBucketsTest`.
