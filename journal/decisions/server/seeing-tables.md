# Seeing a table's size and rate, and naming the busiest, among a million tables

A tenant could write 1.5 million rows a second, and nothing named it. Metrics had no label for a table, on purpose, and `describe` gave no size.
Two limits shaped the answer: an append must not pay for it, and nothing may visit idle tables.

## Rates

| option | why not, or why |
| --- | --- |
| a counter in each tablet, and a timer that samples them | the timer visits every tablet, or needs a set that each append adds to |
| a sketch of heavy hitters for each shard | it gives `top`, but no rate for the table that `describe` asks about |
| counting in the owner's ingest code | a new owner starts from nothing, and repeats must be told from new rows a second time |
| **two 30 s windows in a meter that hangs from the tablet, kept by `Manifest.apply`** | chosen |

An append costs two comparisons, two additions and a store, with no look-up and no allocation. That is by reading, and was not timed.
The times are the log's, so a standby has the rates when it takes over. Meters are not in snapshots: one replayed from a fresh snapshot reads low
for up to a minute. Only the last write is stored. A meter is dropped once its tablet has been quiet for two windows and has no pending rows.

## Size

The base table's totals are in its Iceberg summary, which the owner mostly has cached. Copying them into the home's pointer would save that read, but
costs memory for every table, and old pointers would lack them. The home gathers the other tablets' pending rows first and reads its base last, as a scan does,
so each row counts once. Doing that at the home, and `top` at any node, leaves each client one call and no logic.

## Slowest

It could mean stale, or slow to checkpoint, so there are both lists. Timing seal to publish in the manifest was considered, but that also times
merges by age, which wait on purpose. Watches are timed instead, and consecutive polls count as one wait.

## Series

A cap for each scrape is not enough. Among thousands of like tables the first ten differ every time, and Prometheus keeps each name as a series:
30 names of 6 figures every 15 s would be 86,000 series in two hours, for each node. So a name keeps its place against anything under twice its figure, and in a
crowd only a name with twice the hundredth's figure is shown. Users who alert on one table name it in `/metrics/tables`.
