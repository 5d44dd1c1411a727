# A clean restore of an old backup left its trash for ever, as the "last copy" of rows

Found by an independent model-run test of the operator's tools.

**How it showed.** `verify` counted 47 objects in the trash before `accept-loss --restored`, and 47 given up after it.

**Cause.** The last release's trash lists do not say where their log stood, so all were set aside as perhaps a lost part's. My first guess, the
orphans of the last epoch, was wrong: a backup of this release did not show it.

**Fix.** Such lists are kept if their shard is not short and no list names anything that a manifest names. A later history cannot let go of
any file of a table without first letting go of its current metadata file.

**Test.** `SalvageTest`.
