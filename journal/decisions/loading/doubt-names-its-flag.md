# A load that is in doubt names its flag

*What does a load do when its input can be read in two ways?*

Independent model-run tests of 0.4.0 found a dozen ways in which a load exited with 0 and lost rows or values. Each came from a guess: that a first line is a header,
that a pipe has ended, that an index holds row numbers, that text is Base64. The guesses had been refined for four releases, and each refinement left a smaller case wrong.
We replaced them with one rule. Data is left out or reinterpreted only on proof or on the user's word. Otherwise the load is refused, and the message names the flag.

| doubt | what counts as proof | the user's word |
| --- | --- | --- |
| is the first line a header? | a word above a typed column, or the table's own names | `--header`, `--no-header` |
| has the pipe ended? | the producer's exit status, or Arrow's and Parquet's end marks | `--command`, or a file |
| is this input meant to be empty? | a header, a schema or an exit status, but nothing for `--replace` | `--allow-empty` |
| is a frame's index in JSON data? | the table has no place for it, and it holds row numbers | `--index` |
| is a folder's value data? | the user typed the folder, and it is the same for all files | `--ignore-folder` |
| are backslashes escapes? | one that no database writes | `--quoting`, `--null` |
| hexadecimal or Base64? | most of the column's values are not hexadecimal | `--binary` |

## Options that lost

**Always require `--header`,** as PostgreSQL does. Then nearly every `--like` needs a flag, though a word above numbers is good evidence. The price of the milder rule is that
`ann,unknown` above `bo,5` still passes for a header. We deleted the rules about months, counting labels and the shapes of codes (about 100 lines), so `product,01,02` now needs the flag.
Our first version took any line that names one of the table's columns. An existing test showed why that is wrong: the row `17,email,ann@x.org` names the column `email`.

**Trust `pipefail`.** The manual advised it, but the commit has been made by the time that the shell reports the producer's death. A cut pipe replaced three rows by one.
A plain `append` still takes a pipe, because it removes nothing, saves no cursor, and may never end.

**Refuse every empty input of a transaction.** An incremental job with no new rows exports a bare header, and should need no flag. A replacement cannot be undone, so there we count only rows.
The first guard counted bytes, and a file of one line break passed it. Over HTTP, so did an Arrow stream without rows.

**Refuse any value that is valid hexadecimal.** Four random Base64 characters are hexadecimal in one letter case about once in 140 times, so programs that post one row would fail at random.
A file is judged by its column. A request's JSON must also have 16 such digits, which chance gives less than once in a billion. A shorter hexadecimal value in a request is still read as Base64, as the manual says.

**Drop an index of exactly 0, 1, 2 unasked.** Those are also the keys of `groupby("hour")`.

## Nearby rules

`--like TABLE` no longer copies a retention. Asking first would have covered only the command line, and the copy of a table is often its archive.
A retention keeps dates and times without a zone for 12 more hours, the offset of the last zone on Earth, since New York's rows went five hours early.
