# Retention is a table's own rule, by field id and by two clocks

An earlier design, never released, had two ways to erase live rows. A namespace's rule bound by name at each sweep, so renaming `born` to `at` emptied a table.
And the cut-off came from the node's clock alone.

- **The rule is in the table's definition, by field id.** A namespace has only a default, which is bound once, at creation or by `apply-retention`.
- **The cut-off is the earlier of the node's clock and the least that the store's can be.** Without the store's, nothing expires and the chore stalls aloud.
  Trash falls back on the node's clock there, but it loses no row by it.
- **It is the delete's job, with no cut.** The job asks in the publisher's turn whether the rule is still the same, and changes of rule take the same turns. So once
  a longer retention is acknowledged, the shorter one removes nothing. Each job covers only the rows that were published when it began, so a backfill of old rows cannot keep it going.

## Rewriting against waiting

Removing every expired row at each look would rewrite the boundary files every time: a day's partition four times, at four looks a day. Dropping only whole files would let one live row
keep any number of old ones. So a mixed file is rewritten only once it holds a row that is overdue by a grace. The grace is a day where the duration allows, which is exactly
what lets a day's partition go whole.

## Looks

A table with a retention is looked at on a timer, idle or not: four reads of its metadata a day. For a million such tables that is 46 looks a second across the cluster, by arithmetic.
Storing each table's oldest time in its pointer would spare most of them, but every commit would have to keep it up. It was not built. A new owner spreads its first looks at random over the interval.

## Small things

`--keep 6M` is refused, since durations elsewhere ignore case and it would mean six minutes. A table that is restored by itself has its retention off, since expiry may be why it is being restored.
