# A lost `buckets/N` was not named, and `status TABLE` named another table's file

Found by an independent model-run test of the operator's tools.

**Cause.** A key in an unknown bucket was always taken for news that had yet to arrive. And a shard's status has room for one problem, which
`status TABLE` printed whichever table it was about.

**Fix.** The look for a table's objects reads the records again, and if the bucket is still unknown names the record as missing, in `status` and
`accept-loss`. Every refusal for such a key names it too. A tablet tells of its own missing object, which takes the place of its shard's.

**Tests.** `SalvageTest`, and two in `test_restore.py`.
