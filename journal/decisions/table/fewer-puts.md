# Fewer PUTs for a merge

*Can a commit take under four PUTs?*

## The problem

A merge stores four objects: the data file, a manifest, a manifest list and the metadata file. So 2,000 checkpoints are
8,000 PUTs, and a bucket that takes 3,500 at once and 3,500 a second after that cannot accept the last before 1.33 s.
`quiet-burst` ends at 1.7 s with about 750 requests throttled, so that limit sets its pace. With three PUTs the limit
would be 0.74 s.

## Options

Only the metadata file can be left out without a stock reader noticing, because the catalog sends its contents in the reply.

| option | the metadata file is stored |
| --- | --- |
| before | beside the other three, and the commit waits for it |
| after | once the commit is in the log, behind every upload that somebody waits for. The catalog serves it from memory |
| on demand | when the catalog is first asked for that version, and otherwise never |

Commit 708a0ed, "Try three PUTs a merge, with the metadata file stored late", has all three:

```sh
./tidewater bench --workload workloads/quiet-burst.json --seed $RANDOM --node-jvm-flag=-Dtidewater.metadata=after  # or on-demand
```

It is the best case for the two late options, since it does nothing to survive a crash.

## Measured

Three rounds in shuffled order with fresh seeds, on a 32-core machine that ran nothing else, with the store on tmpfs. Times
are in ms. Dollars are for the whole 55 s run, as a rate.

| option | checkpoint p50 | p99 | PUTs | $ an hour | checks |
| --- | --- | --- | --- | --- | --- |
| **before** | 881; 961; 842 | 1,714; 1,673; 1,664 | 14,900 | 4.95; 4.94; 4.95 | passed |
| after | 1,783; 924; 865 | 2,267; 1,466; 1,210 | 14,000 to 14,800 | 4.64; 4.86; 4.89 | passed |
| on demand | 831; 802; 891 | 1,106; 1,162; 1,167 | 11,900 | 3.95; 3.94; 3.96 | **failed** |

The first run of *after* was the machine's first of all. It was never throttled, so it was slow for some other reason.

Three PUTs take half a second off the p99, and nothing off the median. On demand also saves a fifth of the bill here,
though the bench prices the 750 throttled requests too. In `full` it would save one of the four PUTs of 50 merges a second,
or $0.90 an hour of $6.40. Storing it after saves no request.

## What it costs a reader

A receipt names a metadata file, and a job may read that straight from the store with every node down.

- **After:** the file was missing for about 400 ms after its commit at the median. The longest waits in the three runs
  were 1,687, 715 and 805 ms. A job that opens its receipt at once gets a 404 in that time. The bench passed only because
  it reads receipts at the end.
- **On demand:** the file is missing until somebody asks the catalog. In every run Iceberg's Java reader could not open
  the receipts.
- **Both:** the log points to a file that exists only in one node's memory, against rule R9. If that node dies, the next
  owner can neither read the table nor commit to it. Putting the file in the log record would mend this, at up to 9 kB a
  commit in the log and in every snapshot until it is stored. It would not mend the 404.

Holding the receipt until the file is stored mends the 404, and is *before* with one more trip to the store.

## Not built

| idea | why not |
| --- | --- |
| list the manifests in the metadata file | only format v1 allows it |
| one Avro file as both manifest and manifest list | its records would need both schemas, which give one name two ids. Each earlier manifest would need a dummy entry, and no name could hold the file's checksum |
| store the next metadata file ahead of the burst | it would not know its snapshot's time, or the generations that its summary must name |
| one data file or manifest for many tables | an Iceberg table owns whole files |

## The choice

Four PUTs stay. The burst meets its 2 s with them, and half a second is not worth a receipt that cannot be read. Who
needs a higher limit can [stripe the store](../store/striping.md) over more buckets.

I had expected *after* to match *on demand*. It does not quite, and was still throttled 700 times. The likely cause is that
the early tables' late files use up allowance before the last tables' uploads have arrived to pass them.
