# `bucket add` took a prefix inside the cluster's own

A lead from an independent model-run test of the operator's tools, reproduced on real processes.

**How it showed.** A cluster at `s3://lake/prod` accepted `s3://lake/prod/more`, and a bucket can never be removed. Emptying the outer prefix for a restore also empties the inner one, and
one under `shards/` or `trash/` puts objects where nodes list their own.

**Cause.** A new bucket only had to be empty of Tidewater's folders.

**Fix.** A URL that lies in one of the cluster's, or holds one, is refused before anything is written. The same mistake was in a new cluster's `--store`. A cluster that exists already still opens.

**Tests.** Two in `test_buckets.py`, which failed before.
