# Polars frames that travel row by row were refused whole (N511)

Found by an independent model-run test of the fixes to the clients. Beside an `Object` column, a struct could neither bring a field nor fill a map, as it can in 0.3.0.

**Cause.** The new check for leading zeros judged each column by all of Arrow's rules, and with no writer to gain a field.

**Fix.** That check refuses a frame only for leading zeros. The rows are judged for the rest.

**Tests.** Two in `test_declared_text.py`, which failed first.

**The rest.** In those two cases `007` still became 7, as in 0.3.0, since Arrow's rules refused the column whole before they saw its values.
The client now finds the place that each text would fill, and has the node judge only the texts. `test_either_way_it_keeps_its_zeros` was an expected failure, and has more shapes now.

**Cost.** Such a frame's columns of text are walked once more in Python, if they are meant for numbers. The refusal names the column and the value, but not the field.
