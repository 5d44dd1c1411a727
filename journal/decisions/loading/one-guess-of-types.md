# One class guesses types, and pieces are joined by their evidence

**Problem.** `NewColumns` typed objects and declared columns by folding types in pairs, and `TypeGuess` typed text. Files and pieces were joined by their verdicts.
A verdict forgets too much: `long` and `double` do not say whether a double holds those longs, and `string` may only mean that there were no values.

**Decision.** `TypeGuess` judges every value. It keeps the kinds that are still possible and the digits that they need, and both join in any order.
`NewColumns` only follows the nesting. `--like` still walks JSON by itself, for its notes and limits, and asks the same class.

**No sample sees everything,** such as tomorrow's load or a rival writer. So a `double` column now refuses a whole number that it would change.
A number that is some double's shortest digits is still taken, since JavaScript prints 1e20 that way.

| not chosen | why |
| --- | --- |
| Refuse only in columns that were gained | It needs a stored mark, and a declared `double` rounds an id just as silently |
| Refuse long fractions too | Twenty digits of pi, or a database's quotient, are what a `double` is for |
| Send the evidence to Python | It changes the protocol. Sending the node the new columns' values in one call works with every node |

**Cost.** A program that sends such whole numbers to a `double` on purpose must round them itself. Java clients of 0.3 still round before they send.
A Parquet or Arrow file that brings a column is read once more.
