# Columns that writers bring, without a rewrite for each

The pauses that this entry chose [were later removed](#the-pauses-were-removed).

## The problem

One new field from a producer sent every row to the dead letters. [An unreleased change](schema-drift.md) let a table gain such columns, and
its rules for names and types are kept. It was held back because adding a column has since come to [write every file again](../../bugs/readers/n32-pyiceberg-not-equal.md),
so a `write` token could have caused 200 rewrites of a table.

## When older files get the column

Only the last was built. The counts are for 100 columns in a day, and only the last was measured (`DrawnChangesTest`).

| option | rewrites | why not |
| --- | --- | --- |
| At once, as for `add-column` | 100 | |
| Never, unless compaction meets the file | 0 | PyIceberg's `!=` on that column would be wrong for ever, even for the usual table that gains one column a year |
| When the table has doubled | by growth | The same, on a table that retention keeps at one size |
| Once a day | 2 | A column a day would still rewrite a large table every day |
| **The first at once, and then after pauses of 1, 4, 16 hours and so on, up to 30 days** | 4 | Chosen. By arithmetic, 17 in the worst first year |

The pause is in the table's rules, so every owner and the lake agree on which files are outdated, with no read. A wrong clock only moves a rewrite.
Merges pad older writers' rows whatever the pause, since a tablet away from the home does not hear of its end.

**The price:** during a pause PyIceberg's `!=` on a gained column also gives older rows. The manual says so, and `off` ends the pause.

## The rate

Ten schemas at once and then one every 10 s, in the owner's memory. A stored time was rejected, since a wrong clock would then stop writers.
A writer past the rate waits and is not refused, since a refusal is the fault that began this. Without sharing, 50 writers with a column each would
have waited seven minutes and used a quarter of the 200 schemas. Now they share one.

## In the clients

The unreleased Python client read a generator into a list, and fitted the whole batch again after a gain. Today a generator is packed as it
goes, and a value may itself be an iterator, which a second reading would find empty. So only the piece that has the new column is converted
again, from its tagged form, and the pieces before it are moved to the later schema by a node.

A name with only nulls is ignored on every table. Otherwise a producer's first `"discount": null` would either be refused or make a text column.

## The pauses were removed

They gave wrong rows for up to 30 days on a table of any size, even one whose rewrite takes a second, and no receipt showed it. A gained column now counts as an added one: changes that come close together
share a rewrite, and the first reader waits for it. The pauses are in the history before "Give older files a gained column without a pause".

| option | why not |
| --- | --- |
| A reader ends the pause | Nearly every table is checkpointed every ten minutes, so the same rewrites would need more state |
| Pauses only for large tables | Those would stay wrong for weeks, and not for the hours of a rewrite |

The price is the first row of the table above: a `write` token can cause up to 200 rewrites in the life of a table that has opted in. They run below every checkpoint.

The test of four rewrites in a day went with the pauses, since they were that bound. `DrawnChangesTest` now holds what is left of it exactly: a hundred columns cost one rewrite for each round that
finds some, a column that comes during a round is not forgotten, and nothing else causes one.
