# Inferring a table from a text file

*How are a text file's types chosen?*

A table's types outlive the file that suggested them, and can only be widened. A guess that turns `00501` into 501 loses
data for good, and one made from the first rows fails a load at its last.

## Rule out, never convert

Each column starts with every type possible, and a value rules out each type that would change it. Text is what is left.
`9007199254740993` beside `0.5` rules out `double`, and gives a decimal. `12E3` is a code, and `1.2E3` a number.

The whole file is read, which costs a pass and a few bytes for each column. Sampling would be quicker, and wrong on the
first zip code from New England after 100,000 from elsewhere, which is one of the tests.

`01/02/2024` and `1,234` each have two readings. A later `31/01/2024` could settle the order for one file, but the next
day's file for the same table might not hold one, and would load with day and month swapped. So they stay text when
inferring, and are refused by line and column when the table says date or number.

## What files as people save them showed

A four-row CSV was rewritten in 76 ways (separators, line ends, quoting, titles, total rows, date and number spellings),
and JSON Lines in 29. Each went through `table create --like`, `append` and `scan`, and the CSV files also into the clean
file's table.

- Into the clean table, none was misread. Each gave the clean rows, the rows as they were typed, or an error with the
  line and column. One differs by design: with every cell quoted, `""` is an empty string and not null.
- Inferring, none lost a value, but about 15 silently gave a text column where the clean file gave a number or date:
  `$1234.5`, `(5.25)`, `31.01.2024`, a row of totals. The column list is printed, but in a wide table nobody sees one
  `string`, and nothing said which of a million values had caused it.

Refusing those files would also refuse phone numbers and version strings. So inference now prints a note, with the first
value that forced text and its line, when most of a column's first 1,000 values look like amounts or dates.

Dates as spreadsheet serial numbers (45322) are inferred as numbers, since nothing in the file says otherwise. Bytes are
decoded as UTF-8 and nothing else: a wrong guess of an encoding is silent, and the error says how to save the file.

## Cost

Inference took 103 s for 15 million rows of five columns, against 49 s to check and append the same file. We blamed the
regular expressions that every cell meets, and a profile does show them on top. But most of the cost was the launcher's: it
ran `table` commands without the optimising compiler, as too short to repay it. With the compiler on for `--like`, a
generated file of 1.5 million rows took 5.8 and 7.9 s instead of 15.1 s twice. The large file was not timed again.

Plain numbers and ISO timestamps now bypass the regular expressions. For 3 million flights as CSV, in two alternating runs,
inference went from 6.2 to 3.8 s and `append` from 8.6 to 4.3 s.

Giving `--like` a sample of the file, or declaring `--columns`, avoids the rest.

## Refusing is not enough

Tried again with real exports, nothing was misread, but a file with US dates, decimal commas, a title or Windows-1252 text
could be loaded only by editing it. Guessing was still ruled out, for the reason above. So four flags say what the file
cannot, and each refusal names the flag that would help. A declared decimal comma also makes `1.5` an error. The flags are
part of a load's cursor, since the same bytes under other flags are other rows.
