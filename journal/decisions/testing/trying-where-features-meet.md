# Trying where the features of 0.5 meet: the rows held, and the manual left a way to keep deleted keys

An independent model-run test ran keys, jobs, changes of columns, backups and versions on demand together on real processes, and compared each read with a plain model.
It found no lost, doubled or changed row. It also read the last changes before the release. All runs shared four crowded cores, so they say nothing about speed.

## What held

| trial | result |
| --- | --- |
| Two jobs in a chain, on two nodes. The first read two keyed inputs, and wrote to two keyed and two plain outputs. One output was a running total, which it also read. Each commit first gave its keys wrong rows, which its later parts replaced. Beside them ran `compact`, and replacements with `read` on the plain outputs, half of them with a job's receipt. The second run added rival copies and changes of columns | Exact in scans and for PyIceberg, through 36 kills or freezes of a node, the jobs or the follower. 68 replacements succeeded, and 62 got `rows_changed` |
| Twelve times in those runs, the store refused one output's versions until a commit was unfinished. Then everything was killed, and the work went on in a cluster restored from `backup --follow` or from the buckets | Each restored cluster finished the commit. `table locations` and `restore --table` gave a prefix of whole batches |
| Eight tables with nested structs, six of them keyed, took about 1,600 drawn steps: adding, dropping, renaming, widening and allowing nulls, old writers, jobs whose commits raced those changes, deletes by filters on fields, and `compact`. Each round had a kill, and a restore of the cluster or of three tables | About 1,400 reads were exact, but for the case of `start` below |
| Five of those rounds ended with versions refused until every table had a merge without one. [An earlier test](trying-shared-reads-and-versions-on-demand.md) had not restored such a keyed table | All 40 versions that `table locations` built were exact, and so were the restores |
| A keyed output was dropped, during an unfinished commit or after it, and restored alone from a backup of that moment | It lacked that commit, and the job got `output_changed` |
| A late row between a job's receipt and a replacement: in a merge without a version, across a kill, from another job, and from an unfinished commit | Always `rows_changed`, also when the client filled `read` in |
| A version built with no node, and then `compact` and a delete, with a `retention` of 40 s | It was readable after 55 s. The erased row had left the bucket after 71 s, and the version after 88 s |
| An upgrade from 0.4 under load, behind a store that read uploads slowly, with a follower and kills | No log object was compressed harder before level 5. Then they shrank 1.9 times. The cluster, its backup and its clone each had all 849,100 rows |

Not tried: Java, plain HTTP, Spark and Trino, retention, and a filter that matches a deleted key.

## What was found

**Changes since the start have no deletes, and the manual promised them.** The model expected a delete since the position of a table that had never had a row. Such a position is `start`, and the code leaves deletes out there on purpose,
since it may have forgotten some. A copy that begins empty is exact. But a job whose keyed input has forgotten a change gets `bad_position`, and the manual's remedy for that error was `job forget`.
We followed it, and both outputs kept a key that the input had lost.

| option | verdict |
| --- | --- |
| Give the remembered deletes from `start` too | They would not mend this case, since the forgotten change is just the one that is missing |
| Refuse `job forget` for a keyed input | It is right for a job that empties its outputs first, or only counts |
| Say so | Chosen. The error already says to discard the copy. The pages on jobs and keys now do too, and `ChangesKeepCopiesExact` names the case |

**A schema as text gets an unclear refusal from a node of 0.4:** "not in Iceberg's JSON form". Nothing is stored, and it ends with the upgrade, so we left it.

Two guesses of ours were wrong:

- `table locations` seemed to miss a keyed table's merges while versions were refused. Its rows were still unmerged: such a merge waits about 30 s for its version before it commits without one.
- The level seemed not to rise a minute after the upgrade. That wait is 50 times `failure-timeout`, which we had raised to 4 s.

## The changed tests

| test | verdict |
| --- | --- |
| `test_damaged_sources.py` | A garbled `stripe` must now pass without `--yes`, and the gaps are longer. But the case of a damaged `buckets/1` no longer read its rows, and now does. A new case has two first buckets, one left out or both swapped. The old expected failure asked for a restore without the added bucket's name, which is now a stated refusal |
| `test_older_polars.py` | Stricter: it must pass, and raises the real error |
| `KnownStarvationTest` | The limit and the first seed are the same, and a fix must now meet it on twelve seeds. Its nodes start as real ones do after a restart of all |
| `HealthTest` | The same assertions, on the new rule. `PlacementTest` has the rule itself |
| `SlowLinkTest` | Only gained cases |
| `R13-keep-the-timeline` | Its new scenario notices the mutation. It took any refusal, and now wants `bad_position` |

## What the reading found sound

| suspicion | why it is safe |
| --- | --- |
| A node is ready while the cluster is not settled, so the next stop is too soon | Readiness guards only speed, and ended after 30 s before too. The node must have four fifths of its share and no move of its own, every shard must be served, and half of the nodes must be fit to carry the load without it. Moves between other nodes may still be under way. We did not run a roll for this |
| A restore passes over a lost entry that finished a run | That run has left its index, or has deleted the entries before it. Both are checked for the whole gap |
| A wrong bucket stands in for a damaged record | It must have the cluster's identity and an added bucket's place, and its keys must have that number |
| A garbled `stripe` makes another bucket pass for the first | Only the first has `cluster`, and the count then comes from `identity` |
| 0.4 or a backup cannot read a log that is compressed harder | Only level 5 writes one, and it is the same kind of Zstandard frame, which one reader opens |

We did not read the changes to the Kafka sink.
