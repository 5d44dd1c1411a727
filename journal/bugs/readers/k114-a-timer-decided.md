# K114 and K164: a timer decided whether a stock reader got right rows

**Found by** a model-run review of the known issues. It also saw that the stock readers' tests hid this, by setting `rewrite-wait` to ten minutes.

**How it showed.** If the rewrite after a change of columns took over 5 s, PyIceberg was given the older files, and `status != 'ok'` passed their nulls.

**Cause.** One gate held back checkpoints, our own scans and stock readers, so it had to open.

**Fix.** The timer now ends only the wait. [A version is withheld from readers that would misread it](../../decisions/readers/withholding-versions.md). A `base_only` scan no longer waits at all.

**Tests.** `test_stalled_rewrites.py` stalls a rewrite under the default wait, and tries each reader by name, by pinned name and by location. `RenewalTest` has the receipts and the scan.
`test_stock_readers.py` now runs with the default wait. The history check keeps its 1 s, which no longer bears on any answer.

At first `table describe` and `table locations` still gave the plain location. Now the one place that makes receipts withholds it for all. With every node down, only a version that is marked as outdated is withheld, since nobody could clear a doubt.

**Left.** Nodes of 0.3.0 withhold nothing, and older snapshots keep their files (K180). We designed a catalog that closes those snapshots to PyIceberg, and dropped it.
Leaving them out makes a follower skip their rows in silence. Making their manifest lists unreadable stops the manual's own follower for good, since it reads each append's list, and the catalog cannot tell that from time travel.

**Cost.** PyIceberg and Polars cannot read a large table until its rewrite ends.
