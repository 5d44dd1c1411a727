# Numbers gained a string column (N324)

Found by an independent model-run test of the fixes to names, types and writers. Filters then compared text. The fix of N131 to N134 caused it.

**Cause.** A guess fell back on text when the values needed over 38 digits between them. That suits CSV cells, but not values that were given as numbers.

**Fix.** Such numbers gain a decimal, which refuses those that do not fit.

**Test.** `NewColumnsTest`, which failed first.

**Cost.** Release 0.3.0 rounded such JSON numbers into a double. Add that column by hand to keep doing so.

**Dates beside zoned times.** A CSV file of each gained a string too, where 0.3.0 gave a `timestamptz`. A date as text now allows the same types as a date as an object, and counts as midnight in UTC.
That also holds within one file, and for `--like`. `aFileOfDatesBesideOneOfZonedTimesGainsInstants` failed first.

**Kept.** In CSV, times of day without a zone beside others with one stay text, as `CsvTest` requires. They may be local times, and reading them as UTC would be a guess.
