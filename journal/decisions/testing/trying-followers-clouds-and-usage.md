# Trying followers, other clouds and usage: every restore was exact, and one erasure left rows in the backup

An independent model-run test followed the manual on real processes, on four crowded cores. Every store was on loopback: the blob service as S3 and as Google's, Azurite, MinIO and `moto`.

## What held

| trial | result |
| --- | --- |
| `backup --follow` from S3 to Google's mode, and from that to Azurite, for about four minutes each. Eight tables (plain, keyed, partitioned, of three tablets) took 10,500 appends, deletes, column changes, drops and creations, while a node or the follower was killed every 8 to 23 s | 16 restores. In each, every table equalled one of its states between the follower's last line and the restore's end |
| The tutorial's writes, kill and reads on Azurite and in Google's mode, then a backup to another cloud and `restore --table` from it | The same counts as on S3. PyIceberg and Polars were not run on Azurite: they need `adlfs`, which the tutorial does not install. The page on Azure now says so |
| `bucket test` on both, and eleven wrong URLs, endpoints, containers and keys | Both passed, and each mistake was refused with 1. A missing container is blamed on a role, though the store's own words follow |
| Two of four nodes, a whole zone, killed at once, under a client whose zone had no node | The next appends to three tables took 0.4 s in all, and no row was lost. Malformed zones are refused |
| `usage` against known writes, staged rows, upserts, deletes, filters and limits | Rows held, written and read were exact. Bytes and requests were not counted independently. A token for one namespace saw no other, nor `(shared)`, in the API or the metrics |
| `compact --wait` on partitioned, keyed and three-tablet tables, after a rename and an added column | One file for each partition, and the same rows in a scan and in PyIceberg |
| Five merges with `publish-every-merge` | Five snapshots |
| `table locations` with every node killed, after merges that followed a rename and a delete | PyIceberg read the right count from all 15 tables, two of them under `offline/`. The nodes came back, and counted the same in those two |
| `catalog sync` with dropped and recreated tables, a mistyped namespace, a weak token and too long an `--every` | Entries followed the tables, and each mistake was refused |
| Vended keys on MinIO | They read their table. Other tables, `cluster`, a listing, a PUT and a DELETE got 403 |

## What did not

**A run with `--keep-runs 0s` left erased rows in the backup, if a follower had come just before it.** The test wrote a marked value, erased it, ran the command that the manual gives, and searched every object of the backup. Seven still had the value, until one more run.

A follower that begins with entry N tags its copies N+1, and a run takes stock only of the copies that are tagged below its own number. The next plain run was N+1, so it never saw them.
The follower's own runs already passed over that number. The simulator checks for leftovers only at the end of a seed, and had not reported these.

| option | verdict |
| --- | --- |
| List the copies that have the run's own number too | Not tried. The run might delete a key that it later writes, and a deletion can land late |
| Pass over the number after a follower's unfinished entry | Chosen. It costs one more entry, and changes no format |

`FollowingBackupTest` failed without the change. On real processes the search then found six objects before the run, and none after it.

**A follower exits with 1 if a store is down as it starts,** though the manual said that it waits out an outage. A supervisor starts it again, and the example alert fires on the absent metric, so the manual now says what happens.
This showed when Azurite stopped answering for about a minute, for a reason that was not found. One restore failed with a timeout then, and that run's last restore was of the state before the stall.

## Whether a test can reach a real cloud

This was checked by reading: the help's examples, the acceptance tests of the clouds, Glue and vended keys, the history check's variables, and the Java tests that name a cloud's host. None was found that sends a request to one.
One guard was missing. `scripts/test` sets `AWS_EC2_METADATA_DISABLED`, but the acceptance tests' clean environment removed it with the other `AWS_` variables, and only some fixtures put it back. It is now always set.

## Not tried

Where standbys lie, the bytes that cross between zones, Spark and Trino with vended keys, rights that are only partly missing, and followers of batch jobs.
