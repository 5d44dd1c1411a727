# K114 and K164: a timer decided whether a stock reader got right rows

**Found by** a model-run review of the known issues. It also saw that the stock readers' tests hid this, by setting `rewrite-wait` to ten minutes.

**How it showed.** If the rewrite after a change of columns took over 5 s, PyIceberg was given the older files, and `status != 'ok'` passed their nulls.

**Cause.** One gate held back checkpoints, our own scans and stock readers, so it had to open.

**Fix.** The timer now ends only the wait. [A version is withheld from readers that would misread it](../../decisions/readers/withholding-versions.md). A `base_only` scan no longer waits at all.

**Tests.** `test_stalled_rewrites.py` stalls a rewrite under the default wait, and tries each reader by name, by pinned name and by location. `RenewalTest` has the receipts and the scan.
`test_stock_readers.py` now runs with the default wait. The history check keeps its 1 s, which no longer bears on any answer.

At first `table describe` and `table locations` still gave the plain location. Now the one place that makes receipts withholds it for all. With every node down, only a version that is marked as outdated is withheld, since nobody could clear a doubt.

**Older snapshots (K180)** keep their files. We first designed a catalog that leaves them out or spoils their manifest lists, and dropped it, since followers need both.
Now [PyIceberg's time travel to them fails](../../decisions/readers/refusing-time-travel.md), and followers go on. `test_pyiceberg_follows_a_snapshot_with_older_files_but_cannot_travel_to_it` holds that.

**Left.** Nodes of 0.3.0 withhold nothing, and their snapshots have no mark until they expire. A reader that opens a `metadata_location` does not ask the catalog, and the file must serve Spark too.
PyIceberg also lets a filter name a column that the snapshot did not have yet. Refusing that would close every snapshot from before any added column.

**Cost.** PyIceberg and Polars cannot read a large table until its rewrite ends.
