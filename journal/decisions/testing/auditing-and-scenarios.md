# Auditing a bucket, and scenarios on real processes

*Can `verify` be trusted?*

## The problem

The simulator has no Parquet, no sockets and no second process. We wanted the three failures that sink such systems at
scale shown on the real thing, an audit that an operator can trust both ways, and a stored format that cannot drift.

## Trusting `verify` both ways

An audit that cries wolf after a crash is as useless as one that misses damage.

| way to show "no false fault" | what it covers |
| --- | --- |
| Kill the nodes at the end of each test, and verify | a few dozen instants |
| Run it inside the simulator | not possible: the simulator's lake is a stand-in |
| Record a real node's writes in order at a proxy, and verify the bucket after each write and each single deletion | every instant of a life with splits, drops, compaction and a restart |

We do the first and the third. For "no missed damage", `DamageTest` flips a bit in every object in use, one at a time, and
deletes every upload in use. Damage that a faulty node would do has good checksums, so those cases forge a snapshot.

Our first test demanded a fault for the loss of any snapshot, and was wrong twice: a split shard whose log is whole needs no
marker, and a child can still start from a parent that has not been settled. It now demands a fault or an unchanged result.

Giving a reader only some of a striped cluster's buckets made the other shards look empty, so `table locations` would have
left tables out without a word. Commands that read the store now check each bucket's `stripe` object first.

On the buckets that `churn` leaves (84,000 to 86,000 objects, 8,000 tables) it took 18 to 25 s from a local store. Base rows
plus unpublished rows equalled the bench's count of acknowledged rows exactly, which checks the two tools against each other.

## Stopping at a step

"Frozen just before its commit" and "2,000 queued" are states that last milliseconds. Sleeping and hoping would test them on
some runs only, and a switch in the node would be a path that only tests take. So a proxy in front of the store holds chosen
requests: the log write that carries a `merged` record, or every read of a pack. The same proxy leaves the fixture with
a sealed generation, an unpublished merge and 17 of the 18 kinds of log record.

## Runs

All on virtual machines of 8 cores. The first `churn` runs ever made passed, as did three more after the S3 client was rewritten.

| `churn` seed | checkpoint p99 | append p99 / max | write gap | requests a checkpoint client |
| --- | --- | --- | --- | --- |
| 5009 | 7.4 s | 4.4 / 20.9 s | 6.7 s | 4.4 |
| 13050 | 10.2 s | 5.0 / 24.7 s | 11.5 s | 5.0 |
| 2272 | 9.5 s | 4.4 / 25.7 s | 8.5 s | 4.7 |

The later three, and the scenarios' figures, are in [the first release's](../speed/first-release.md#churn). We did not find out what makes the
slowest append wait 20 s or more. The pause lasts 20 s and preempted jobs stay down for up to 15 s, and both count in that wait.

Seed 68910 had twice the checkpoint p99 of any other, because of one burst. With one node frozen, a second sat at its 2 cores for 30 s with up to 650
passes queued, while the third at times used 0.1 to 0.3. So the frozen node's load did not spread evenly. We kept no logs of
that run, and do not know why.

## What the scenarios showed

- **The limit of 4 requests a tablet is met with nothing to spare.** Every client that waits 0.7 s asks another node whether
  the owner has changed, and asks again each 5 s.
- **More passes can be running than there are workers.** With pack reads stalled, clients saw 85 to 107 `running` on 64
  workers. A node that hears of a peer's idle workers starts passes on their account, and reads their rows before it asks.
- **A woken owner can store a log object.** Our first assertion, that the store refuses all its writes, failed: a hedged copy
  of an object that was already committed landed in the trimmed part of the log. That is harmless by rule R4. The assertion
  now refuses any write from the successor's claim on, and allows one below it only with the bytes that were stored there.
- **A woken owner may never try its commit.** Frozen during its uploads, it once heard from its peers first and gave up, so the
  run proved nothing and failed for that. The scenario now freezes it only once a new log write is on the wire too.
- **The frozen-owner scenario notices trimmed claims, and not an owner that ignores a rival.** With the first patch of rule R3 it
  fails at once. With the second it passes, probably because the woken node hears from its peers before the store answers.
  The simulator's scenarios are what guard that line.

## Wrong guesses in the small sizes

| guess | what happened |
| --- | --- |
| A restart every 5 s is a fair small version of every 20 s | on an overloaded machine a node took longer to start, so none was ever up. The small size waits for it |
| A failure timeout of 1 minute keeps a busy machine from causing takeovers | start-up waits derive from it, and each cluster took 35 s to settle. It is 10 s |
| Rows left unmerged stay so for a few seconds | in one run of eight the new owner published them, we think by age. With that turned off it has not recurred |
| Ports 20,000 to 32,000 are below those of outgoing connections | on machines where those start at 16,384, two starts in about 100 lost their port. The range is now read from the system |

## Keeping the format still

Stored types are plain records, so renaming a field changes the format, and unknown fields are ignored, so an old bucket
might open with a zero in its place. The fixture alone would miss a field that it happens not to use. So the format page
defines every type in CDDL, and a test derives the same rules from the records and compares.

The fixture's node advertised port 0, because whoever opens the bucket will call the address in its heartbeat.
