# A decimal or a large long beside an infinity gained a string column (N354)

Found by an independent model-run test of [the fix of N324](n324-numbers-gain-text.md). Filters then compared text.

**Cause.** That fix took "a decimal is still possible" to mean "all values are numbers". An infinity rules a decimal out, and so does JSON's `NaN`.

**Fix.** The guess records whether every value was given as a number. If so, and no type holds them all, they gain a decimal, which refuses the infinity by row.
A `double` was not chosen, since it would round the amounts in silence.

**Test.** `NewColumnsTest.norDoNumbersBesideAnInfinity`, which failed first.
