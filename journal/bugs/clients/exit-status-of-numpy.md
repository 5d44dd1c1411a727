# `os._exit(numpy.uint8(0))` raised once `tidewater` was imported

**Found by** trying a lead of an independent model-run test of the clients.

**How it showed.** The call raised `OverflowError`, or `TypeError` for a status that has only `__index__`, and the process went on. No row was lost.

**Cause.** The wrapper took the status modulo 256 in the status's own type.

**Fix.** It converts with `operator.index` first, as the original does.

**Test.** The NumPy case of `test_rows_are_stored` failed before the fix.

**Cost.** None.
