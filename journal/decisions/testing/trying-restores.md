# Trying backups, restores, new endpoints and upgrades

An independent model-run test used these features from the manual, on real processes, and then checked the tests that their authors had removed. It found no lost, doubled or changed row.

## What held

| tried | result |
| --- | --- |
| Two drawn histories of 26 backups each, with appends, deletes, drops, added columns and packs. Release 0.4 made the first three runs, and its node was then replaced. About half of the later runs were set to be killed at a drawn write or deletion, and 0.4's command was run in between. One history kept runs for 25 s, so that they expired meanwhile | Each of the 15 runs that were still kept restored to exactly the rows of its time. After `--keep-dropped 0s` the prefix had as many objects as a fresh backup. 0.4 refused the prefix once it kept an earlier run |
| Three `tidewater.job`s in a circle, in two namespaces, on tables of two tablets, all also writing to one shared output. Five backups and one restore from the running cluster read its logs slowly | In all six restored clusters the jobs went on, and each row reached each output once |
| A job's output, and then the table of the jobs themselves, dropped and restored alone | An output at the job's last commit is accepted. Jobs that are behind their outputs get `output_changed` |
| A restore of one run, killed, and then run again with another | It holds only the second run, or refuses if the first had finished |
| Clusters of 0.4 on one bucket and on two, whose nodes had routes of their own, upgraded in place. Then a new port, a new host name, a trailing slash, and `bucket-moved=true` left in place | Every known route starts, and so does a new one beside a running node. With none running, the node refuses after 21 s and names the flag |
| `give-up-file` on a damaged, a missing and a sound file, on another table's, in tables that begin with a list or a struct, and during a rewrite that the file had stalled | Only the named file's rows went. The rewrite, `status` and backups recovered, and the earlier run still had the rows |
| `restore --table` by this release's command against nodes of 0.4, for a table with an added column | It works: such a node ignores the history, and the command then repeats each change |
| Real nodes of 0.2 and 0.3. A new node started beside one, and again while it was paused, after which it woke | The first start changed nothing. After the second, the table had exactly the acknowledged rows. A backup by 0.3 was continued, and its run restored |

## What broke

- **The manual called a very late upload a cost in storage only.** It can keep erased rows. The known issues and the guarantees now say so. [The hole itself](../repair/damaged-files-and-wrong-listings.md) is open.
- A restore of an older run onto a finished newer one said that the prefix held "an earlier state".
- `verify` goes on naming a file that was given up until the older snapshots expire, which the manual did not say.

## Proof that had been lost

The deleted tests of upgrades ran a build of 0.2. What they showed about stored data is still shown by the fixtures of formats 1 to 3, on real nodes, and what they showed about old nodes by the simulator's `UpgradeTest`. Five things had no lasting proof left.

| no longer proved | now |
| --- | --- |
| A backup of 0.4 with notes, which list its dropped tables and superseded entries. Nothing writes notes any more, and the one test left used the build of "the last release", which will change | the fixture `noted-4` |
| A commit that 0.3 stored is known when it is repeated | the `features-*` fixtures |
| So is a batch of 0.3 whose first row has no text, and so hashes alike at every level | the fixture `hashed-3`, with the deleted test's cases |
| The names under which 0.4 recorded endpoints. Fixtures are now opened without those records, so a changed hash would have passed, and refused every cluster of several buckets | `CopiedBucketTest` fixes the names |
| `MisleadingVersionsAreWithheld` had nothing of its own to go by | see below |

That check's probe filtered an added column with `!=`. Adding `is not null` was right, since the manual now says so, but PyIceberg then answers rightly for every version.
So only the product's own mark could fail the check, and in a rolling upgrade not even that. The probe now also asks for a narrow range around a widened float, which PyIceberg misses in a file that is still narrow.
With the rewrite held up, it reported the withheld version in 12 tries of 12, and the rewritten one in none of 4.
In two runs whose new columns were mostly floats, one of them an upgrade from 0.4, it tried 88 columns and found two versions misread, both rightly withheld. An ordinary run of 60 s met none, so short runs seldom test the promise.
