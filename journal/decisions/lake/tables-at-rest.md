# Tables at rest

*Why are some partitions joined more readily than the doubling rule allows?*

## The problem

- A backfill of six commits left 600 files in 100 partitions for ever, since a round was due only after 10 to 16 commits.
- The doubling rule left a finished day in 3.4 to 3.8 files, even a day of 145 kB.
- `compact` only started a merge.
- On a node whose one core was full, tables had 109 to 144 files after 144 commits, since maintenance runs at niceness 10.

## One rule with four odds

A round joins a partition's smallest files while the largest of them has at most so many times the rows of the rest. That number also bounds how often a row is written again.

| when | odds | why not more |
| --- | --- | --- |
| commits go on | 1 | each row is then written a logarithmic number of times |
| the table is at rest | 8 | a table with a commit every hour is at rest after each |
| a period of time had no row since the last round | 64 | each late row would have its day written again |
| `compact` | any | |

The doubling rule can leave nothing more uneven than 64 unless the small side is a few late rows, so a finished day ends as one file.
A period counts as ended by the lack of new files and not by the clock or the newest value. One wrong timestamp in 2099 would otherwise end every period, and a backfill's days are all in the past.

A version with eight files since the last round has `loose-` in its name, so a new owner knows which idle tables want a round without reading any.

| option | why not |
| --- | --- |
| Make a round due by the count of files | One commit into 181 partitions would have a round that finds nothing to join |
| A round for every table that comes to rest | Five PUTs and a rewrite for each commit of a table that is written hourly |
| Let every `compact` join files | It is also the second step of a checkpoint, which would then pay for a round. So it joins only if nothing is sealed, or with `--wait` |

## The floor

A thread cannot lower its niceness again, and maintenance at the workers' priority would take cores from bursts. So `Floor` has a second thread of normal priority. It gets tasks only after maintenance has stood without a core for about six seconds, and then for a fifth of the time.
That is tested on a fake clock only. The ageing run that showed the fault was not repeated.

## What is left

- In a table of over about 10,000 files, `compact` does not bring a shelved file together with one of its partition in the working manifest.
- The last partitions of a table that stops just after a round keep the doubling rule's three or four files, until `compact`.
