# N167: a filter rounded its literal to the nearest float

**Found by** an independent model-run test of repeats, from a lead of the test of tables.

**How it showed.** On a `float` column, `x >= 16777217` passed 16777216, and a delete removed that row. A `double` did the same above 2^53.

**Cause.** `Literals` rounded by the operator only for integers and decimals.

**Fix.** It does so for floats and doubles too. `=`, `!=` and `IN` refuse a number between two values, as they refuse 1.5 for an `int`. A value's shortest text still means
that value, so `x <= 0.1` passes what was written as 0.1. So does a float's text as a double, which is what Python prints.
Scans, deletes, replacements and retention share this parser. The clients, Python's too, send the text and filter nothing themselves.

**Rejected.** Comparing with each float's shortest text is a simpler order, but 2^30 prints as 1.07374182E9 and would fail `x >= 1073741824`.
Giving no rows for such an `=` would silently change a program that filters by the long text that it wrote.

**Tests.** Two new tests in `FilterTest`, of which 16 cases failed before.

**Cost.** `x = 3.14159265` on a `float` is now refused, and the error gives the text to use.
