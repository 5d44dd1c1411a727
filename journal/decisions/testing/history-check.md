# The history check

*Do the promises hold, seen from outside?*

## The problem

The simulator and the bench were written by authors who knew the code, and they reach it through its own client. They
share its assumptions, such as which requests a client would ever send. [The history check](../../../proof/history/README.md) was
written by a model that saw only the promises and `docs/`, and none of the product's source.

## Choices

- **Sets, not a search for a linearization.** Rows are only ever added and each batch has a unique number, so every promise
  is a comparison of two sets: what a read held, and what was acknowledged before it was sent. Sets are Python integers,
  and a record of 60,000 requests is judged in seconds.
- **One process, one monotonic clock.** "Later" then needs no node's clock. More load comes from more copies of the check.
- **Every copy of a request is an event,** and a slow copy is never hung up on. A client that retried inside one recorded
  operation would have hidden the third finding below.
- **Waiting periods of seconds.** With a retention of an hour nothing is deleted during a run. The second finding needed
  deletion to race with readers.
- **Faults wait for recovery on one machine.** At first a fault came every 2 to 5 s. On a busy machine nodes took longer than
  that to start, and 70 s of one 130 s run acknowledged nothing. Overlapping faults are left to the runs on separate machines.

## What it found

The races and fixes are in [bugs-found.md](bugs-found.md).

| finding | check | first seen |
| --- | --- | --- |
| An acknowledged empty batch lost its cursor when the next batch overtook it | `OffsetsAreExact` | the first run, of 45 s; needs no fault |
| A read that outlived its objects said `corrupt`, and a look-up in the catalog gave a 500 | `FailuresAreExplicit` | one machine, after a freeze; the look-ups on separate machines |
| A forwarded append was refused with `stream_fenced`, yet stored | `NoInventedRows` | separate machines, when the store lost power or paused |
| The manual showed one range of generations for each tablet in a snapshot; there can be several | `MergeCommitsAtMostOnce` | the first run |
| The manual said that a wrong clock shifts a receipt's life by its error; two clocks' errors add up | `ReceiptsStayReadable` | a receipt from a node 600 s ahead was replaced by one 600 s behind |
| The manual did not name the `fresh` warehouse's path | | while writing the client |

The check was wrong too:

- It waited 120 s for an empty bucket, and found six objects that a frozen owner had uploaded on waking. The manual gives
  those 24 retentions, which was 240 s. It now waits that long, and still demands that nothing is left.
- It expected a stored batch to imply every earlier one, empty ones included. The fix for the first finding lets an
  *unacknowledged* empty batch be absent, and the manual now says so. The records that showed the bug still fail.
- Its last reads went to a node drawn at random and waited 60 s for it. Two draws of a destroyed node used up the deadline,
  though the others answered within a second. They now send another copy after 4 s; the deadline is the same.
- The local form took `/readyz` to mean that the blob service was back, and its next fault crashed on a refused connection.

## Runs

On 5 January 2027. One machine means three nodes under `check-local`. Separate machines were VMs: four nodes and the blob
service with 2 cores each, and two copies of the check on a sixth, whose counts are added. Waiting periods are short unless
noted. The load is about 60 batches a second for each copy: it looks for races, not for limits.

| run | commit, store | faults | requests | batches acknowledged | checkpoints | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| one machine, 45 s | `d1a35d9`, `none` | 7 | 7,501 | 1,922 | 182 | **failed**: the lost cursor |
| one machine, 130 s | `ba0beb0`, `s3` | 21 | 25,982 | 721 | 43 | **failed**: the lost cursor, `corrupt` |
| separate, 270 s | `4d818e5`, `s3` | P | 115,187 | 30,897 | 2,703 | **failed**: refused yet stored, `corrupt` |
| separate, 230 s | `d7d3d9b`, `s3-bad` | S, with clocks 600 s ahead and behind; 15% packet loss | 84,991 | 25,837 | 1,647 | **failed**: refused yet stored; see below |
| one machine, 240 s | A, `s3` | 15 | 40,550 | 10,761 | 837 | passed, and the bucket emptied |
| one machine, 180 s, default settings | B, `s3-bad` | 8 | 32,964 | 10,550 | 663 | **failed**: the check's own fault crashed |
| the same, with that mended | B, `s3-bad` | 14 | 30,344 | 7,838 | 464 | passed |
| separate, 160 s | B, `s3` | P | 69,807 | 19,943 | 1,696 | passed |
| separate, 160 s | B, `s3` | S, with 30 s; a node destroyed | 78,573 | 20,453 | 1,874 | **failed**: the check's last reads sat on the destroyed node, so it never dropped its tables; `verify` found the bucket sound |
| separate, 70 s, three nodes, with that mended | B, `s3` | clocks 30 s off, a cut, a pause, a node destroyed, power loss on the blob service | 26,130 | 7,730 | 671 | passed |

A and B are builds from between `d7d3d9b` and `97994b5` whose commits were not kept.

P: a node cut off from its peers, from the store, and from both; one-way cuts; two nodes against two; a node paused for 25 to
35 s; power loss on a node and on the blob service; the blob service paused. The first such run also cut all power at once.
S: clocks that jump, cuts, a paused node, power loss on nodes and on the blob service, and a planned stop.

No run lost or doubled an acknowledged row. Of these runs on separate machines, only the first showed the bucket empty at the end.
The run with clocks 600 s off was told of an error of 600 s, not 1,200, and so
failed `ReceiptsStayReadable` once and waited too briefly for deletion. Of the 541 objects then left, 6 remained once the
trash was due. They look like the late copies that `s3-bad` lands up to 30 s after a write, here long after its deletion,
which the guarantees allow; that was not proved.

## The second checker

A second checker, which had not seen the source either, drew up the promises afresh from the manual and compared them with
the check. Splits, maintenance, schema changes, drops, the Python client and the `fresh` warehouse were covered. These were not:

- **Passes that copy pages from packs.** Nothing in the load aimed to make checkpoints queue. Twelve more tables are now
  checkpointed all at once, on 3 workers, and the record counts the passes that copied.
- **Types.** Rows held only integers and strings. Columns are now drawn from every type, nested ones included, and `float`
  and decimals are widened too.
- **A filter's other bound,** and the values that a filtered scan gives.
- **A file that PyIceberg cannot read.** Every error but `FileNotFoundError` counted as a failure of the store, so a damaged
  file that compaction later replaced would have passed. The first rehearsal showed it: its machines lacked a time zone
  database, 1,234 reads failed for that reason, and only the deadline of the last reads failed the run. That is now
  `StockReadersCanRead`. A file that goes between the reader's HEAD and its GET now counts as missing, too.

With the time zones installed, three rehearsals passed. These are all the runs of `13431d4`, on the same day. The load is
about 100 batches a second for each copy.

| run | store, settings | faults | requests | batches acknowledged | checkpoints | passes that copied | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| one machine, 240 s | `s3` | 24 | 61,961 | 17,585 | 1,388 | 341 of 3,025 | passed, and the bucket emptied |
| one machine, 180 s | `s3-bad`; defaults, but 2 workers | 21 | 45,285 | 12,173 | 707 | 238 of 1,034 | passed |
| six machines, 160 s | `s3` | P | 84,727 | 25,072 | 1,853 | 435 of 4,325 | passed |
| the same cluster, 160 s more | `s3` | S, with clocks 30 s ahead and behind; all power lost at once; a node destroyed | 95,890 | 26,570 | 2,160 | 372 of 4,583 | passed, and the bucket emptied |
| five machines, 110 s | `s3-bad`; 1 worker, retention 30 s, `pack-fan-in` 2, the default `merge-age` | a clock 600 s ahead, a cut, a pause, power loss on a node and on the blob service | 50,922 | 17,290 | 1,000 | 442 of 1,592 | passed |

In the fourth run the clocks' error exceeded the retention, so `ReceiptsStayReadable` had no case. The two runs on `s3-bad`
did not wait for an empty bucket.

## The third checker

By now heirs followed their owners' shards, a busy shard kept its rows in slabs, and a node gave way when it alone lost a
bucket. A third checker listed the promises from the manual, compared, and then read those classes to aim the faults. It found
that the check could hardly have reached any of them:

- **Faults came too quickly.** An heir starts 6 s after ownership settles, and the next fault came within 5 s of recovery.
  Eight faults now follow 10 s of calm. One freezes the heirs after they have read a late owner's log, lets the owner write on, and
  kills it. The record counts mirrored packs, to show that heirs were at work.
- **No pause was shorter than 1 s,** and a disk was only ever kept or wiped. Now there are pauses of 0.3 to 1.5 s, and old and torn disks.
- **No shard ever held 1 MiB.** `--ballast` writes about 2.5 MB a second. The nodes do not count slabs, so this is inferred from the
  record: with lighter rows than today's, a quarter of the ballast tablets' 4 s periods already brought over 1 MiB.
- **Three promises had no check:** `limit` with `columns`, `list_streams`, and opens with a lower epoch.

Six runs while the code still changed all passed: three on one machine, one more there with two buckets, and two on four
machines. These are all the runs of the frozen code, each with ballast. All have the nodes of `721d9c0`. The last two
are of `3c5dd0f`, which rearranges some of the command line and the Python client.

| run | store, settings | faults | requests | batches acknowledged | checkpoints | packs mirrored | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| one machine, 360 s | `s3` | 29 | 94,782 | 30,670 | 2,003 | 1,080 | passed, and the bucket emptied |
| one machine, 360 s | `s3-bad`; defaults, but 2 workers and `pack-fan-in` 2 | 29 | 91,426 | 28,996 | 1,286 | 755 | passed |
| five machines, 340 s, two copies of the check | `s3` | P with three nodes; short pauses; old and wiped disks; a planned stop | 164,313 | 54,238 | 3,998 | 1,511 | passed, and the bucket emptied |
| five machines, 200 s | two buckets on two machines, `s3` | nodes cut from one bucket, two at once from different ones, and one while another died; a bucket's service killed | 55,619 | 20,368 | 1,188 | 549 | passed; nodes gave way 6 times |
| one machine, 330 s, `3c5dd0f` | `s3`; `pack-fan-in` 3 | 29 | 85,887 | 28,015 | 1,821 | 1,703 | passed, and the bucket emptied |
| five machines, 260 s, `3c5dd0f` | `s3-bad`; 1 worker, retention 30 s | clocks 600 s ahead and behind, a one-way cut, 10% packet loss, pauses, all power lost at once, a node destroyed | 74,824 | 23,529 | 1,042 | 879 | passed |

With two buckets PyIceberg read nothing, since it takes one endpoint. With wrong clocks `ReceiptsStayReadable` had no case.

## The fourth checker

It too listed the promises from the manual before it read the check, and found these unchecked:

- **Requests of several calls.** Every request held one, so neither the order of replies nor that of a stream's batches was
  tested, and nothing read an acknowledgement's `next_offset`. Nearly half of the batches now share a request.
- **A batch that is sent only once.** A refusal proves something only if no other copy may be stored, and writers resent
  whatever was slow. A quarter of their steps now send one copy, and reopen the stream if it is late.
- **Splits** were all over within about 40 s, so they met only the first few faults, and no check named them.
- **Background merges.** Every table was checkpointed before its last read.
- **A stock reader's filter,** which trusts bounds and partitions, and partitions by `bucket` and `truncate`.
- **What a schema holds** (only the count was compared), and which version a pinned name gives.
- **The Python client** wrote one stream, of integers and strings. With every type it failed `RowsKeepTheirValues` at once:
  text in a `binary` column is stored as its UTF-8, where the manual implied Base64. The node does the same with Arrow, so the
  manual was changed, and the jobs send bytes.

It also tried [forwarded appends](../clients/forwarding-appends.md) before they were measured. Reading the change suggested that a
second copy's refusal would be passed on, and the first run showed four batches that were sent once, answered `stream_fenced`
and stored. The check's `forward` calls went when the design did.

| run | commit, store | faults | calls | batches acknowledged | checkpoints | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| one machine, 300 s, the old check | `ec79bf3`, `s3` | 20 | 46,415 | 12,865 | 847 | passed, and the bucket emptied |
| one machine, 60 s | `ec79bf3`, `none` | 4 | 9,324 | 2,153 | 188 | **failed**: text in a `binary` column |
| one machine, four nodes, 330 s | `ec79bf3`, `s3` | 25 | 70,661 | 21,386 | 2,186 | passed, and the bucket emptied |
| one machine, four nodes, 200 s | forwarding as first written, `s3` | 14 | 53,765 | 16,558 | 1,696 | **failed**: refused yet stored |
| one machine, five nodes, 330 s | forwarding mended, `s3` | 22 | 76,822 | 21,234 | 2,213 | passed |
| five machines, 215 s | the same | P with three nodes | 50,701 | 16,770 | 1,372 | passed, and the bucket emptied |
| one machine, 240 s, default waiting periods | `b98a7ca`, `s3-bad` | 19 | 58,675 | 18,094 | 1,166 | passed |
| five machines, 200 s | `b98a7ca`, `s3-bad` | clocks 600 s ahead and behind, cuts, a pause, 10% packet loss, all power lost at once | 54,349 | 15,345 | 918 | passed |

`churn` passed on `ec79bf3` with seed 481207, on a machine with three times as many runnable threads as cores: checkpoint p99
11.1 s, append p99 6.1 s, and a write gap of 12.9 s.

Runs on one machine passed on `29a014c` and `ae63d71` too. One on separate machines found
[a false `no_such_table`](bugs-found.md#a-forwarded-append-was-refused-though-it-was-stored). A later run failed, on `ae63d71` or `c48c24d`,
and its record was lost before anyone had read it.

## The fifth checker

It searched for that lost failure, and read the source to do so. Against the manual, it found these unchecked: the table routes for
streams and tickets, rival creations of one name, rival schema changes, paged listings, `snapshots=refs`, a count with a filter,
and the Python client's `seal`, `finish` and checkpoints of several tables.

The product was wrong three times, as [bugs-found.md](bugs-found.md) tells. No row was lost or doubled.

- An owner could refuse a batch that it had stored itself. That was found by reading, and no run showed it.
- The table route told a dropped table's writer `bad_rows`. The first runs that used the route showed it.
- A schema change deadlocked with forwarded calls, and its table stood still. One record of the 42 from separate machines before the fix showed it.

The check was wrong twice:

- **It recorded a request only when its reply came, or after 60 s.** A machine that loses power closes no connection. So a batch
  that was sent once to such a node, in a run's last minute, could be stored and missing from the record. It then failed
  `NoInventedRows` as a batch "which nobody sent", and three or four other checks. Requests that are open at the end are now recorded with an unknown
  outcome. A later round cut power near its end on purpose: 11 stored batches were known only from such requests, and it passed.
- **It guessed which table an empty scan had read** from the order of the first attempts to create them. Rivals succeed in another order.
  In each failure, the record showed an empty namesake made while the scan ran. The judge now goes by the order of creation.

The first of these probably explains the lost failure, which cannot be proved. It needs batches that are sent only once, which the
fourth checker had added, and power loss or a destroyed machine late in a run. It failed three of the first eight records that had both.
The deadlock is the other candidate, and is much rarer.

On separate machines a *round* now runs three or four clusters side by side, with different settings. Four machines of 4 cores hold a node
of each, a fifth the blob services, and a sixth one or two copies of the check for each cluster. A machine's faults strike
every cluster. On top of them each process is frozen, killed, stopped, wiped or cut from its bucket at random, so faults overlap.

| run | commit | records | batches acknowledged | checkpoints | verdict |
| --- | --- | --- | --- | --- | --- |
| a round: partitions, pauses, power loss on the blob service | `29a2afc` | 6 | 167,364 | 16,387 | passed |
| a round: clocks 600 s off, packet loss, partitions, pauses, power loss | `29a2afc` | 8 | 185,272 | 17,186 | **3 failed**: unrecorded requests |
| the same faults, with the wider load | `5d5ed49` | 8 | 188,577 | 15,560 | **6 failed**: `bad_rows` in 4, empty scans in 5 |
| a round: slow links, delay, packet loss, late power loss | `90d73ff` | 6 | 149,248 | 11,677 | passed; 4 shards were shed |
| a round: slow links, partitions, power loss, a node destroyed | `90d73ff` | 6 | 121,371 | 8,903 | passed; 17 were shed, and the one bucket that was awaited emptied |
| a round: 33 quick partitions, pauses, spells of packet loss and losses of power | `90d73ff` | 8 | 113,495 | 8,898 | **1 failed**: the deadlock |
| one machine, 330 s each | `29a2afc` | 6 | 146,876 | 13,806 | passed |
| one machine, 330 s each, with the wider load | `5d5ed49` | 4 | 106,614 | 9,563 | **2 failed**: `bad_rows` |
| one machine, 330 s each | `90d73ff` | 6 | 138,052 | 11,366 | passed |

These are all the runs of `784315f`, which has the three fixes. All passed. Faults are those of machines, then those of processes.

| run | faults | records | batches acknowledged | checkpoints | notes |
| --- | --- | --- | --- | --- | --- |
| a round of 400 s, with the machines' faults that showed the deadlock | 33, 89 | 8 | 94,861 | 7,480 | one cluster began with two shards, and one had two buckets |
| a round of 240 s: clocks 600 s ahead and behind, packet loss, partitions, pauses, all power lost at once | 10, 51 | 8 | 71,962 | 5,543 | the clocks' error hid `ReceiptsStayReadable`, except under the default retention |
| a round of 240 s: links of 8 and 12 Mbit/s, partitions, power loss, a node destroyed | 7, 47 | 5 | 63,852 | 4,055 | 16 shards were shed, and the one bucket that was awaited emptied |
| one machine, four nodes, 330 s, `s3`, ballast | 82 | 3 | 58,574 | 5,258 | the buckets emptied |
| one machine, three nodes, 330 s, `s3-bad`; defaults, but 2 workers | 110 | 4 | 81,906 | 6,397 | |

The later rounds acknowledged about half as many batches a second as the first. Their machines had no idle processor time, and the fall
began between two rounds of one commit, but its cause was not isolated. The deadlock is too rare for these runs to show that it is gone; its tests do.

The check still leaves out TLS, tokens other than an admin's, MinIO, the Java client, readers other than PyIceberg, lists of
structs, partitions by time, the table routes that create, alter and drop, how long a version from the catalog stays readable, more than
five nodes, and batches or backlogs near a limit.

## A long wait in churn

Seed 744805 of `churn` passed with a write gap of 17.0 s, where five other runs had 5.2 to 7.5 s. The first guess was a frozen
node and the client's patience, which had just been made to stretch after slow answers. The acknowledgement logs showed no
freeze near it. Every gap over 7 s, in 30 jobs, ran from about 390.7 s to 407.5 s.

At 389 s a shard was handed to a node, and from 390 s to 405 s that node was cut from the store, before it had served the shard.
A third node served it from 393 s. So the guess was half right: [the patience was at fault](bugs-found.md#a-client-stayed-with-a-node-that-was-stuck-replaying),
but not at a frozen node. No check failed, since the wait ended with the fault; it was noticed as a figure out of line.

The fix, `044a453`, came after every run above. On it 16,000 new seeds passed, and so did a run on one machine
(200 s, 12 faults, 12,299 batches, 753 checkpoints). Seed 744805 of `churn` then gave a gap of 6.1 s, and a new seed 7.4 s.
The runs on separate machines and the patches were not repeated.

## The repeat on `71cbfac`

These are all its runs, of 200 s each. Faults are those of machines, then those of processes. None waited for an empty bucket.

| run | faults | records | batches acknowledged | checkpoints | verdict |
| --- | --- | --- | --- | --- | --- |
| one machine, four nodes, `s3` | 41 | 3 | 26,899 | 2,346 | passed |
| a round: a link of 10 Mbit/s, partitions, pauses, power loss on a node and the blob service | 7, 48 | 7 | 74,020 | 5,225 | **7 failed**: no time zone files |
| the same round, with the files | 7, 48 | 7 | 72,050 | 5,582 | passed |
| a round: clocks 600 s ahead and behind, a link of 8 Mbit/s, partitions, a pause, power loss on a node and the blob service | 8, 45 | 5 | 72,389 | 6,197 | passed; the clocks' error hid `ReceiptsStayReadable` |

The failed round ran the check in a copy of Python that had been moved, and so could not find its time zone files. pyarrow then
could not convert a timestamp with a zone, which failed `StockReadersCanRead`, `ReceiptsStayReadable` and `EverythingFinishes`.
Every unreadable version and every job that died had that error, and the other checks held. One line without Tidewater
reproduced it, and `PYTHONTZPATH` cured it.

## Does it notice a broken product?

Eight of the simulator's patches were applied unread, and `check-local` ran on each for 75 s. Those that it did not catch, and
two that had not run, then got 120 s with the `s3` profile. By then the load also counted rows and cut nodes off from the store.

| patch | noticed by |
| --- | --- |
| `R02-ignore-tokens` | `OffsetsAreExact`, `AcknowledgedRowsAppearOnce` and six more |
| `R02-store-repeats` | `NoInventedRows` |
| `R03-ignore-the-fence` | `AcknowledgedRowsAppearOnce`, `CheckpointCoversEarlierWrites` |
| `R09-retire-when-offered` | `EverythingFinishes`, in the second run |
| `R11-skip-nothing` | `NoInventedRows`, `CountsAreExact` |
| `R12-delete-by-age` | `ReceiptsStayReadable` |
| `R06-read-without-the-log`, `R11-read-the-base-first` | **nothing**, in either run |

Those two were tried again with the fourth checker's load, once each for 120 s, and both were noticed. `R06` failed
`LostClaimCommitsNothing`, `MarksNeverGoBack` and two more. `R11` failed only `FailuresAreExplicit`, because the node's own
check turned the wrong plan into `internal`. One run each does not show how often they would be, and the other six were not repeated.

## The sixth checker: real load, after the rebuild

The connection, the packs, the layout and the catalog's history had all been rebuilt. This checker drew the promises up afresh
from the manual. It read the source only to explain failures.

| promise | how it is now checked |
| --- | --- |
| the five of the README | as before, under floods of about 14,000 rows a second each, with TLS, buckets, late rows and batches of megabytes |
| a broken table stops nothing else | each flood overwrites one table's files, and goes on using it through the same client |
| a late open fences nobody | `LateOpensAreFenced` |
| snapshots are kept by time | `HistoryIsKeptByTime` and `HistoryIsWhole`, with a history of 20 s |
| no catalog reader can tell that a version was put off | `LookUpsShowEveryMerge`, which needs a short `merge-age` |
| receipts are readable with every node down | all nodes now stay down for 3 s, and the report counts PyIceberg's reads in that time |
| 0.1 upgrades with everything intact, and its clients keep working | `--upgrade-from`, with 0.1's bench beside it for the Java client |
| a lost bucket stops nothing else | once, by hand: see below |

A flood's rows follow from their batch and place, so a read is compared as Arrow arrays and not row by row. Each flood is a
process with its own record. One machine has one monotonic clock, so the records are simply joined. `check-local` now starts
its own processes, since `tidewater dev` has no TLS, one bucket and one build.

### What it found

**No run lost, doubled or changed a row, or gave a false receipt.**

- The Python client raised `AttributeError` from `append` while Arrow was importing pandas on another thread. Release 0.1 has the same
  code. Eighty threads that began at once showed it. The client now waits for such an import.
- **Waits after a fault can pass 10 s,** the limit that this checker chose. The manual promises no bound. It is not fixed:
  - On separate machines a node that had started 10 s before inherited three shards beside its own four. Its replays took 4 to 5 s, where the warm
    node's took 0.2 s. It shed shards, and calls waited 15.6 s after the cut had ended. Code that is not yet compiled is the likely cause.
  - After every node is killed, appends wait up to 14 s from just after the processes start.
  - On one machine with three or more runnable threads for each core, 0.1's Python client drained its backlog slowly after an upgrade.
    It sends a late backlog as one request, and faults came every few seconds, so one stream was 92 s behind. With half the load it was within 6 s.
    Old nodes were not tried under the same faults, so the new ones' share of that is unknown.

The check was wrong twice, and each check that replaced one has tests that falsify it:

- It took the catalog's answer for malformed once old snapshots had short summaries. `HistoryIsWhole` holds those to the same account.
- It did not allow `stream_fenced` from an open by the table route. The node's own retry is a late copy, so that is right if a rival's
  open overlaps it, and only then.

For the lost bucket, three nodes were striped over two blob services and one was killed for 45 s. The 23 of 80 tables with no log or file
there took 20 rounds of append, checkpoint and read through the same client, none slower than 0.6 s. The other 57 finished 4.4 s after it came back.

### Runs

All but one have TLS. One machine is a VM of 8 cores for everything. Separate machines are three nodes and the blob service with 4 cores each, and the
check on 8. There a fault counts as ended when its process is started, and not when it answers, which is stricter. The wait is the longest with no
fault on. "Waits" means that only `WaitsEndWithTheFault` failed.

| run | commit | faults | rows | checkpoints | wait | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| one machine, 3 floods | `71a306a` | 11 | 1,820,880 | 4,481 | 20.5 s | **waits** |
| upgrade, 2 floods and 0.1's bench | `71a306a` | 10 | 1,682,515 | 2,859 | 16.5 s | **waits**, and the fenced open |
| separate, 3 floods, ballast and 0.1's bench | `5f678c21` | 9 | 3,682,506 | 7,152 | 13.7 s | **waits**; the copy of the build had spoilt its start-up cache |
| four on one machine: a flood, an upgrade, `s3-bad`, ballast | `5f678c21` | 44 | 5,695,948 | 9,676 | 6.8 s | **failed**: the check's `bucket add` lacked `--yes`. All else held |
| one machine, 3 floods | `49cd227b` | 12 | 1,467,624 | 5,150 | 5.5 s | passed |
| one machine, a flood, 280 s | `49cd227b` | 17 | 1,875,284 | 4,657 | 5.3 s | passed |
| one machine, four nodes, ballast, 3 workers | `49cd227b` | 19 | 38,843 | 1,363 | 11.2 s | **waits**, in 2 cases of 8,638; the bucket emptied |
| upgrade, 2 floods and 0.1's bench | `49cd227b` | 10 | 1,760,791 | 3,039 | 15.5 s | **waits** |
| separate, 3 floods, ballast and 0.1's bench | `49cd227b` | 11 | 2,869,800 | 7,949 | 15.6 s | **waits** |
| one machine, 3 floods | `b2e13ecc` | 11 | 2,020,649 | 4,649 | 9.0 s | passed |
| one machine, a flood, 280 s | `b2e13ecc` | 16 | 2,559,958 | 3,930 | 8.6 s | passed |
| upgrade, a flood | `b2e13ecc` | 11 | 1,489,637 | 2,213 | 6.6 s | passed |
| separate, 3 floods, ballast and 0.1's bench | `b2e13ecc` | 11 | 3,553,149 | 8,672 | 10.5 s | **waits** |
| one machine, 3 floods | `45534907` | 13 | 6,299,119 | 4,977 | 8.2 s | passed |
| upgrade, a flood | `45534907` | 12 | 2,221,471 | 2,182 | 5.3 s | passed |
| one machine, 45 s, no flood or TLS | `45534907` | 5 | 8,812 | 383 | 3.6 s | passed, and the bucket emptied |
| separate, 3 floods, ballast and 0.1's bench | `45534907` | 8 | 8,055,703 | 6,201 | 12.1 s | **waits**, in 307 cases of 62,493; the longest followed the killing of every node and then a wipe |

Before `45534907` the report counted batches of the same number in different tables once, so those rows are understated. Three short
trials on a busy shared machine passed too, and a few runs never started because their certificates or flags were wrong.

0.1's bench passed its full check of 1.2 million rows in all six runs, two of them through an upgrade.

`churn --deployed` passed twice on one VM of 8 cores, each time with 48 million rows and 12 faults. On `71a306a` its checkpoint p99 was 11.7 s and its
longest write gap 11.5 s, and on `b2e13ecc` 16.1 s and 16.3 s. Earlier runs had gaps of 5 to 7 s, but without `--deployed`, so they do not compare.

These runs had no partition between machines, power loss or wrong clock. Only `churn` cut a node off from its peers.
