# N38: `--like` took a comma before milliseconds for a zone, and `1e21` for text

**Found by.** An independent model-run test of the command line.

**How it showed.** `2024-01-31 10:00:00,123` gave `timestamptz`, and JSON's `1e21` gave `string`.

**Cause.** `TypeGuess` called whatever followed a time's digits a zone, a trailing space too. JSON's numbers went
through the rule that keeps CSV's `12E3` as a code.

**Fix.** The comma and the space belong to the time, as they do for the parser. A JSON number is seen as a number.
Folders' values and CSV share the guess.

**Test.** `TwoReadingsTest.inferenceReadsAValueAsTheLoadWill`, which fails without the fix. The script that showed it
now finds nothing wrong.

**Cost and limits.** None. Tables that were already created keep their types.
