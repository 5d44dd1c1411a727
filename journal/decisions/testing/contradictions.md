# Where the manual disagreed with itself or with the brief

*Where did the manual disagree with itself, and which side won?*

A model that had not written the code listed 37 such places in the format 2 release's manual. Each was then settled against this release. Where two
pages disagreed, the stronger promise was kept unless it cannot be. *Tried* means on a real node. The others were settled by reading the code, or by the
entry that is linked.

| id | the doubt | outcome | how |
| --- | --- | --- | --- |
| X1 | Other rows at a used offset are acknowledged and dropped | stands | A repeat is known by its offset, which is what makes a retry safe. It is the writer's part of the contract, and the client libraries choose offsets themselves |
| X2 | A log's last seconds can be lost unseen | open | The store has broken its assumption, and [no evidence is left](../../bugs/repair/k2-a-loss-that-nothing-shows.md): K2 |
| X3 | An owner acknowledged into a restored bucket; no page on backups | fixed | [It acknowledges nothing that it sends afterwards](../../bugs/repair/k1-writes-into-a-restored-bucket.md). Operations has the procedure, and [a torn copy is refused](../../bugs/repair/k7-torn-backups.md) |
| X4 | `accept-loss` let writers skip or double rows | fixed | [Such streams are stopped](../../bugs/repair/k3-offsets-that-count-lost-rows.md), and their tables named. A lost pack or file is named, and cannot be mended |
| X5 | Lifecycle rules, other writers, the stand-in, and S3 untested | stands | They are stated assumptions. Nothing has run against AWS |
| X6 | Java dropped queued batches at its end | fixed | [It waits, or fails](../../bugs/clients/k6-writers-left-open.md). `Runtime.halt` is open: K6 |
| X7 | Python's promise excepted Ctrl-C, signals and `exec` | fixed | Tried: `exec` lost rows with exit 0, and [now waits](../../bugs/clients/x7-exec-dropped-queued-rows.md). The other two, and a wait that gives up, end with a status that is not 0 |
| X8 | Old clients may stay, yet lose rows | manual corrected | The changelog makes their upgrade a step, and lists their faults |
| X9 | Loads left rows out in silence | fixed | [A note counts them](../../bugs/loading/x9-rows-left-out-in-silence.md), and a flag keeps empty rows |
| X10 | A load that is run again can double its rows | stands | Without a stream's offset, nothing tells a repeat from a second load. A failed load prints the command that resumes it, and deleting a stream asks first |
| X11 | A large input is several batches | stands | The promise is for a batch. Files and frames are checked whole first, a cursor is never split from its rows, and a pipe says how many were stored |
| X12 | "The values sent", yet some are converted | fixed in part | [Python now refuses nanoseconds](../../bugs/clients/k11-values-by-way-in.md). Guarantees points to the value rules. Java's time objects are open: K11 |
| X13 | "One set of rules", yet pandas and `convert_rows` differ | stands | A pandas frame has no other way to say null. `convert_rows` stores nothing, and the client sends it such times as text, which is refused |
| X14 | "Every later read" is only a scan | stands | A stock reader sees the base table, as the brief's checkpoint implies. `fresh` covers its look-ups, and no server can reach an engine's cache |
| X15 | Ten minutes, or an hour | fixed | [Each merge gets a version](../../bugs/table/k9-stored-table-an-hour-old.md), by default |
| X16 | Stock readers give wrong rows | fixed in part | [Spark's `min` is right](../../bugs/readers/n28-min-and-max-from-bounds.md). The rest [no legal file avoids](../../bugs/readers/k10-stock-readers-wrong-rows.md): K10 |
| X17 | The fixes for stock readers left out 0.1.0's files | fixed | Tried: three of five cases were still wrong. [Maintenance now mends them](../../bugs/readers/x17-files-of-the-first-release.md) |
| X18 | Two of Spark's options leave out older rows | stands | That is what they ask for. Without them the stream fails |
| X19 | Seven hours of history, but 30,000 snapshots | open | The cap bounds a load at about 14 MB, and a consumer that it cuts off fails with an error: K30. Both pages now name it |
| X20 | A resumed ticket is older; no common instant | stands | A checkpoint begins at its seal. Every row acknowledged before the call is still covered, in each table and tablet |
| X21 | A failed HTTP scan only lacks its last chunk | stands | HTTP/1.1 clients report that, and HTTP/1.0, which could not, is refused. `limit` and the terminal's 40 rows are stated |
| X22 | A reader may pause five minutes, but packs stay for one | fixed in part | [Both clients carry on](../../bugs/lake/k24-scans-of-many-unmerged-rows.md) among any number of rows. Tried: a plain reader that paused over a merge, for seven times `pack-retention`, got every row. One that is cut off for memory is open: K24 |
| X23 | Wrong clocks shortened receipts | fixed | [They no longer do](../../bugs/table/k13-wrong-clocks-shorten-receipts.md). A drop still ends a receipt, and Python still reads one through a node, as stated |
| X24 | Readers failed on widened columns, and on other buckets | fixed in part | [Manifests are rewritten](../../bugs/readers/k30-stock-readers-fail-loudly.md), and [a table brings its endpoint](../../bugs/readers/k29-tables-in-several-places.md). Tried, and open: a table with files at two endpoints (K29), and PyIceberg's filter on a snapshot from before a widening (K10) |
| X25 | "Safe to send again", but only while remembered | fixed in part | [An open names the writer that it replaces](../../bugs/shard/k12-stale-open-fences-live-writer.md), and needs no memory; old clients' do not: K12. [A late `create_table` makes no table](../../bugs/table/x25-late-creation.md), however many drops came between. The table routes are not calls |
| X26 | Is `internal` worth retrying? | manual corrected | Its outcome is unknown, and it needs an operator first. Every code of an append now has its row |
| X27 | A deposed node may still deliver replies | stands | They are for objects stored under its claim. No protocol can recall a reply that is on its way |
| X28 | `busy` and `limit_exceeded` outside a takeover | stands | Bounded memory needs a refusal. Writers wait for credit rather than being refused, the queue of passes refuses nothing, and nothing is dropped in silence |
| X29 | Progress only "once faults stop" | stands | Faults that come faster than a takeover leave time for none. The `restarts` scenario holds checkpoints to 20 s under a fault every 20 s |
| X30 | Retries never end | stands | The brief gives checkpoints no time bound. `status` names the cause after 30 s, and callers can set a timeout |
| X31 | Isolation was partial | fixed in part | [A broken table no longer fills the backlog](../../bugs/shard/k20-broken-table-fills-the-backlog.md), and [nodes start without the first bucket](../../bugs/store/n46-no-start-with-a-bucket-down.md). A log is still shared by its shard's tables, as `TheRestFinishes` says |
| X32 | Clocks may be wrong by any amount, but not on S3 | fixed | Tried on MinIO. [A node signs by the store's clock](../../bugs/control/x32-wrong-clock-cut-off.md) |
| X33 | Does a 32 MiB batch pass on a small heap? | no fault | Tried: on a heap of 1 GiB, 31 MiB was stored over HTTP and by Python. The connection's page says why |
| X34 | Thirty nodes fell behind; a slow node is tried again | open | K19, K21 and K22 |
| X35 | Is a queue a fault? | manual corrected | Only once it has made no progress for 30 s, which is what the code does. Both pages say so |
| X36 | "No alert means that a row is lost"; short polls | fixed | The first was untrue of a store that loses objects, and now says so. [Waits count from their first poll](../../bugs/testing/x36-short-polls-hid-slow-checkpoints.md) |
| X37 | The bench checks every row, or a sample | manual corrected | Every row, unless it is given `--check`. The published runs read a sample, and say so |
