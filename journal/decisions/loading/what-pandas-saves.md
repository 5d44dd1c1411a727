# Loading what pandas saves by default, without guessing

`to_csv()`, `to_json()` and, for any filtered frame, `to_parquet()` and `to_feather()` were all refused or misread. With
`--like`, default JSON became one row of structs. About 70 files from pandas, Polars, pyarrow, DuckDB, NumPy and Spark were
loaded to find the kinds, most of them both into a declared table and through `--like`.

## An index without a name

Dropping every such index would lose the times of a series, and keeping it adds a column that nobody wants. So whole numbers
are taken for row numbers, and left out with a note. Anything else is refused. A table that an earlier `--like` gave a
column `__index_level_0__` still gets its values.

Most JSON orients save no name even for an index that has one. So there an index other than 0, 1, 2... is refused if the
table has a column that the frame lacks. An index of ids that happen to be 0, 1, 2... cannot be told from row numbers.

## One object: a row or a frame?

A `string` column now takes objects. So `{"a": {"0": "x"}}` has two readings, and a frame would have loaded into a table of
strings as a single row. Refusing every frame with advice was simpler, but it needs the same detection.

Only an input that is one object of objects and arrays is looked at, so JSON Lines pays for a look at its first row. A map or
struct column makes it a row, and a number or time column a frame. Among strings, members that are numbered alike make a
frame. What is left is a row if it ends in a line break, which pandas never writes, and is refused otherwise.

**The limit:** one row whose only values are objects keyed 0, 1, 2..., sent alone to string columns, is read as a frame.
Wrapping it in an array avoids that.

The frame stays as text, with a parser for each column. A tree of a 32 MiB body could take hundreds of megabytes on a node.

## Times as numbers

`to_json` writes milliseconds by default, but seconds on request, and the file does not say which. pandas itself guesses from
their size. We added `--epoch-unit`, and the refusal names it. HTTP has no such option, and is told `date_format="iso"`.
Times whose nanoseconds are not zero stay refused, now by that cause in text too.

## Full-precision floats

`0.10000000000000001` is not a double's shortest spelling, so inference took it for a decimal. With `3e-22` beside it, the
column became text with no note. A number now counts as a double if it is the nearest double rounded to its own digits. That
covers `%.17g`, NumPy's `%.18e` and `%.20f`. `0.12345678901234567891` is no such print, and stays a decimal.

## Mixed shapes and empty parts

An object or array in a `string` column is its JSON text, with numbers as they were spelt. Java's and Python's own maps and lists
follow the same rule. A struct column of Arrow does not, since its writer has already filled gaps with nulls and changed types.

A part with no bytes, no header or no columns gives no rows. A CSV file that is named alone is still refused, since a failed
export looks the same, and so is a `.gz` of no bytes. A header with unknown names and no rows may be a row without a header,
so it stays refused too.

## Later: the lone row is refused

The limit above stored one row as several, on no better evidence than a missing line break, which `curl -d` and `json.dumps` leave out too. With only `string` columns both readings are valid, so that input is now
refused, with the cure for each. The price is that a frame of nothing but text must be saved with `orient="records"`.
