# A backup keeps its earlier runs

**The problem.** A prefix held only its newest run. So the scheduled run after a mistaken delete removed the only copy of the rows, with exit 0. Dropped tables had been given a week, and
deleted rows nothing. The manual's answer was to take turns among prefixes, which copies everything several times, and helps only those who set it up beforehand.

| option | verdict |
| --- | --- |
| Keep a run only if the next lacks some of its rows | Not built. No cheap proof says that a run has all of another's rows, and a flood of bad rows is a reason to go back too |
| Keep each run's entry under `runs/` | Not built. A gap there is how a reader knows that it has been overtaken |
| List the earlier runs in the last run's entry, and read all their indexes to know what may go | Not built. Hourly runs would each read 168 indexes, and runs every minute 10,000 |
| **List them there, and read only the oldest one's index** | Chosen |

A run reuses only the copies that the last finished run names, or that were stored since. So the runs that name a copy have no gap. A copy can go if the first run that finished after it was stored
does not name it, or if it is older than the oldest kept run and that does not name it. A run therefore reads two indexes, however many runs are kept. The write that finishes a run also decides which
earlier ones stay, so a deletion that lands late still removes only what no later run can list.

**Two things would have broken that rule,** and both were found on paper.

- If an earlier run kept its dropped tables too, those would stay for twice their time. So it keeps only its live ones. But logged rows are packed under a hash of their bytes, so a table that was made again
  with the same rows could have reused a dropped table's pack, which the oldest run does not count. Live tables are no longer offered those copies.
- A wrong clock could have dated an old run after a newer one, and the newer would have gone first. Each run now brings such dates back to its own time.

Dropped tables keep their own mechanism, since each run checks their copies, and a restore finds them by name. Earlier runs' own copies are not checked again: nothing could replace them.
A run that replaces a damaged copy stores it under a new key, which at first left every earlier run naming the damaged one. An existing test showed that, and the run now writes both keys.

**The price.** Erased rows now stay in a backup for a week unless a run is given `--keep-runs 0s`, and the backup holds a week of the cluster's rewrites. I first had one flag for runs and dropped tables. An existing test showed what that loses:
an operator could no longer erase deleted rows at the next run and still be safe from a mistaken drop. So there are two, and `--keep-runs` follows `--keep-dropped`, so that the command which erased a dropped table in 0.4 still does. The list is a field of level 5, so 0.4 and 0.3 refuse the prefix and cannot delete what they do not know. That let the writing of a second entry for 0.3 go.

**Tests.** The simulator's operator varies both times from run to run, kills and overlaps runs, and at the end restores every kept run and holds it against the ledger at that run's start.
`test_backup_contents.py` has the mistaken delete, and a chosen run that expires under its restore.
