Superseded by [no-restore-in-place](../../decisions/repair/no-restore-in-place.md).

# A killed `accept-loss --restored`, finished without the flag, left old tickets valid

Found by an independent model-run test of the fix for [N6](n6-tokens-and-tickets-after-a-restore.md).

**How it showed.** The command was killed after 2 of 12 bars, and nodes advised a plain `accept-loss`. After that, tickets from before the restore
succeeded for 5 of 8 tables, without the rows that they covered.

**Cause.** Only a shard whose own bar told of the restore was wound back.

**Fix.** One such bar makes the whole run a `--restored` one.

**Test.** `SalvageTest`, which failed before. The script now passes.

**Cost.** As when the command is repeated with the flag, shards that the first run had finished are wound back again.

**Not fixed.** The same test saw that a plain run which is killed among its snapshots, and run again, leaves the stopped streams' tables out of its report.
