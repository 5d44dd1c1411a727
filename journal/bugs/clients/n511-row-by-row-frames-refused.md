# Polars frames that travel row by row were refused whole (N511; partly open)

Found by an independent model-run test of the fixes to the clients. Beside an `Object` column, a struct could neither bring a field nor fill a map, as it can in 0.3.0.

**Cause.** The new check for leading zeros judged each column by all of Arrow's rules, and with no writer to gain a field.

**Fix.** That check refuses a frame only for leading zeros. The rows are judged for the rest.

**Tests.** Two in `test_declared_text.py`, which failed first.

**Open.** In those two cases `007` becomes 7, as in 0.3.0. The same file has an expected failure. No fix was tried.
