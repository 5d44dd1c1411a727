Superseded by [table-folders.md](../table/table-folders.md), for where files lie and where a sweep looks. The ledger and the trash stand.

# Finding orphans by number

*How are uncommitted uploads found?*

## The problem

A node that dies in a burst leaves hundreds of data and metadata files that no commit names. Rule R12 says when one may be
deleted, but not how to find it among 30,000 tables.

## Options

| option | requests for one sweep of 30,000 tables | risk |
| --- | --- | --- |
| Keep files under each table's directory; list it and read its metadata, as Iceberg's orphan removal does | 30,000 LISTs and, at 6 snapshots and 6 manifests a table, about 400,000 GETs: $0.31 | a partial look must delete nothing, which is how Paimon lost data |
| Log each key before uploading it | none | a fourth trip to the store in every checkpoint |
| Number uploads within their epoch, and have the manifest remember which numbers committed | one LIST for each ended epoch | a table's files are not under one prefix |

The figures are arithmetic. We built the third.

An upload is `objects/<shard>/<epoch>/<number>-...`. Every record that introduces objects carries their number, and
`apply` marks it only if the record is valid. Numbers are given out in order and nearly all commit, so the ledger is a
counter and a few gaps. Once a later claim is in the log, that epoch's ledger is final, and whatever is listed under its
prefix with an uncommitted number is garbage. No table metadata is read, so there is no partial view to misjudge.

The price is that `aws s3 cp` of one prefix does not copy a table, and bucket policies cannot tell tables apart. Iceberg's
own object-storage layout makes the same trade.

A frozen owner can wake and finish an upload after the sweep. An ended epoch is therefore swept twice, after five minutes
and after a day. An upload that lands later still is leaked; `tidewater verify` lists it.

## Where the waiting is done

A version's files must outlive it by an hour. Holding that hour of obsolete keys in the manifest would be 50 commits a
second x 3,600 s x 3 keys x 80 bytes = 43 MB, rewritten with every snapshot. Leaving it to Iceberg's snapshot expiry would
keep 3,600 snapshots in the metadata of a table that commits every second. Instead each commit lists what it makes
obsolete, and the shard moves those keys into a trash object whose name is its due time. That something is garbage stays
true, so anyone may empty the trash, with or without a claim.
