# K114 and K164: a timer decided whether a stock reader got right rows

**Found by** a model-run review of the known issues. It also saw that the stock readers' tests hid this, by setting `rewrite-wait` to ten minutes.

**How it showed.** If the rewrite after a change of columns took over 5 s, PyIceberg was given the older files, and `status != 'ok'` passed their nulls.

**Cause.** One gate held back checkpoints, our own scans and stock readers, so it had to open.

**Fix.** The timer now ends only the wait. [A version is withheld from readers that would misread it](../../decisions/readers/withholding-versions.md). A `base_only` scan no longer waits at all.

**Tests.** `test_stalled_rewrites.py` stalls a rewrite under the default wait, and tries each reader by name, by pinned name and by location. `RenewalTest` has the receipts and the scan.
`test_stock_readers.py` now runs with the default wait. The history check keeps its 1 s, which no longer bears on any answer.

**Left.** Older snapshots keep their files. `table describe` and `table locations` give the plain location, since the latter is how a table is read with every node down. Nodes of 0.3.0 withhold nothing.

**Cost.** PyIceberg and Polars cannot read a large table until its rewrite ends.
