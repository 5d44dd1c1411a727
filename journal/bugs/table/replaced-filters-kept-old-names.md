# A follower was told to discard rows by a column's old name

`rows_replaced` quoted each filter as it was typed. After two columns had swapped names, a follower that obeyed it discarded by the wrong one.

Each entry now keeps its schema's id. The filter is parsed in that schema when it is shown, and only the names that have changed are replaced, by those of the reader's receipt.
A dropped column gets a name that no longer resolves, so that a new column of its name is not taken for it.

Rewriting the stored filters at each rename would need no id, but could not mark a dropped column for the next rename to parse. Printing the parsed filter would need a printer for every
type's literals, and cannot show one that was cut at 2,000 characters. `DeletesTest` and `RemovalTest` have the cases.
