# An added column rewrites nothing

## The problem

Up to 0.4, adding a column had every data file written again, and PyIceberg and Polars got a 503 until that ended. An independent
model-run test measured 42 s for a table of 568 MB. Any writer of a table that gains columns could cause this, 200 times.

The rewrite prevented one thing. In a file that lacks a column, PyIceberg's `!=`, `not` and `not like` on that column also give the
file's rows. It does the same on a table that Spark wrote, and Iceberg's specification, whose logic has two values, agrees with it.

## Options

| option | result |
| --- | --- |
| Keep the rewrite | Hours without readers for each field of a large table |
| Mend it in metadata: null counts, a null partition value, a name mapping | The same test found that these mend only `not (c > 5)` |
| Change only the schema | Chosen. A reader answers as it does on any Iceberg table |

This reverses the part of [waiting for rewrites](waiting-for-rewrites.md) that is about additions. Widening keeps its rewrite, since
there PyIceberg misses rows.

## What it would have cost

Without the rewrite, older files have no statistics for the new column, so a filter on it opened every one: 202 GETs where there had been 16,
in that test's prototype. A file's name already holds its schema's id, and field ids are never used twice. So `LaterColumns` tells the
pruner that a field which that schema lacks is null in every row. It does not trust a name without an id, and never overrides statistics that
a file has. Deletes and retention use the same pruner.

## What went with it

- The `whole-` mark in names, which only told whether 0.2 had left added fields out of a file.
- Padding in merges. A merge used to give an old writer's rows every later column, up to a limit of some 200, past which that writer kept readers
  out for as long as it ran. It now only converts the columns that the rows have, so the limit and that known issue are gone.

A wrong guess: I expected nothing else to rely on the padding. The drawn test of changes found that the partitioner did, when a table is
partitioned by a column that the rows are older than. It now takes such a column as null.

Compaction still pads the files that it joins. Removing that would delete more code, but would change how every rewritten file is made.

## How long it takes

From Python, on two nodes of `tidewater dev` that shared four busy cores, five runs each. The first timing showed that the new schema's record waited out the log's
gathering time of 125 ms, though its caller was waiting. It now goes at once.

| | 10 rows | 3 million rows |
| --- | --- | --- |
| `add_column`, while it waited | 118 to 168 ms | 113 to 129 ms |
| `add_column`, now | 39 to 47 ms | 32 to 79 ms |
| with a checkpoint, and a load in PyIceberg | 53 to 279 ms | 47 to 90 ms |
| the command line, two runs | 0.6 s | 0.6 s |

The independent test had measured 60 ms for PyIceberg on a table of its own. I did not run that beside these.
