# A replacement names the receipt that its job read, and the table's home compares the rows

**The problem.** A job read one day, dropped its duplicates, and committed with `replace="day = ..."`. An event that arrived in between was removed, though it had been acknowledged and the job
never saw it. Nothing reported that. An independent model-run test lost one of four events so, every time.

## The rule

A model tried 10,080 orders of two such jobs, two late events, an erasure and a follower.

| design | orders that spoil the table | others that spoil the follower |
| --- | --- | --- |
| remove whatever passes the filter | 7,776 | 0 |
| spare the rows with later stamps | 8,064 | 84 |
| spare them, and compare the count | 0 | 572 |
| refuse on a later stamp | 1,536 | 0 |
| refuse on another count | 2,272 | 0 |
| **refuse on either** | **0** | **0** |

Sparing looks kindest and is worst: two jobs double the day, and an erased row comes back. So the commit is refused, in its own turn, unless it removes exactly as many rows as the receipt had, and none
with a later stamp. Rows up to a stamp only ever leave, so they are then the same rows. After splitting, each doomed file is wholly doomed and its name has its newest stamp, so the check reads nothing more.

## Who counts

The first plan had the client send the receipt's position and its own count. That would have been written in Python, Java, the command line and every shell script, and each would have had to
restate the filter in the receipt's column names after a rename. Now the call carries only the pinned name, and the home counts in that version with the filter that it has already bound to field ids.
A repeat of a stored commit is answered before any count.

The price is that the receipt must still be readable at the commit, which is an hour by default. A client's count would have had the same limit, since the filter is not known until the commit.

It is a call of its own, `commit_if_unchanged`, because a node of 0.4 ignores unknown fields and would have replaced the rows unchecked. Nothing new is stored, so it needs no level.

Replacing 1,000 of 3 million rows took 71 to 101 ms with the check, and 90 to 113 ms without it once the files were split, on a store without delays.

## The default

The jobs that lose rows today do not say `read`, so the clients say it for them when they have read the table inside the transaction.

- **The first read counts, not the last.** A job that counts the table just before it commits has not thereby used the late row.
- **A checkpoint alone counts,** since its receipt may have gone to another engine. At first a scanned receipt came before it. A test then lost a row, when a job read with
  another engine and counted the table afterwards. Now the first receipt counts, of either kind.
- **A live scan has no receipt.** Taking the current version would refuse every table with unmerged rows, for ever if the job never checkpoints. So the client checkpoints just before the first such scan.
  If the rows are the same at that checkpoint and at the commit, the scan in between saw them too.
- **The receipt outlives a commit,** for a job that reads once and commits day by day.

A shell has no client that lives through the transaction, so there `--read` must be given.
