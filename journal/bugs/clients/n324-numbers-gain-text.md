# Numbers gained a string column (N324)

Found by an independent model-run test of the fixes to names, types and writers. Filters then compared text. The fix of N131 to N134 caused it.

**Cause.** A guess fell back on text when the values needed over 38 digits between them. That suits CSV cells, but not values that were given as numbers.

**Fix.** Such numbers gain a decimal, which refuses those that do not fit.

**Test.** `NewColumnsTest`, which failed first.

**Cost.** Release 0.3.0 rounded such JSON numbers into a double. Add that column by hand to keep doing so.

**Left as it is.** A CSV file of dates beside one of zoned times gains a string, as the same rows in one file do. Those are mixed kinds, and no value changes. The finder's script still objects to this case.
