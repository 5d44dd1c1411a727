# N6: after a restore two writers held one token, and new rows were acknowledged and dropped

Found by an independent model-run test of the operator's tools.

**How it showed.** A job that had opened its stream after the backup outlived the restore. The next open got the same token, and a batch of
the new writer was taken for a repeat of the survivor's.

**Cause.** A token was a counter in the manifest, which a restore winds back. So are the generations in a ticket.

**Tokens** need no step. A client is now given the counter together with 24 bits of a hash of its open's `writer`, which the stream's
entry already holds. The owner checks both, and logs the bare counter. A token that does not match is logged as it came, and refused when it
is applied. A random token in the `open` record was rejected: a node of the last release would ignore it, and drop acknowledged appends on replay.
Here nothing stored changes. While a node of the last release may be about, bare counters are given out, since it would refuse the others.
Those stay valid, so a writer that opened before the upgrade ended is fenced only by the step below. A node also
gives them while it is unsure of a peer, as the simulator showed, so its checker orders opens by their counters. Two writers can share a token only if both got bare ones.

**Tickets** of earlier clients need a step, because a restored bucket looks like a stopped cluster, and theirs are only numbers that they compare.
`accept-loss --restored` treats every shard as wound back: it replaces every token, leaps epochs, and gives each table a base, from the clock, that is
added to its generations in every reply. `watch` refuses a generation at or below the base with `bad_ticket`. Leaping the stored generations was rejected,
since a lost ticket would then succeed at once. A plain `accept-loss` does the same for the tables of the shards that lost.

**Other tickets** need none. A restore cannot be noticed, but a ticket can say which history it is from. The home's seal gives an `origin`: the log's
position and a hash of the claim that it was written under. A manifest keeps the position and hash of every claim, and `watch` refuses an origin that they
do not match. Only the home is checked: it seals first, so a restore that kept its seal kept every row that the ticket promises. A ticket from
before the backup stays good. Rejected: a hash inside the generations, which needs a record for each tablet, and the ticket's time, which needs true clocks.

**Iceberg snapshot ids** followed sequence numbers, so a follower's saved id named other rows, and it skipped them. An id now also hashes its parent and
the commit's time. Maintenance used to work out from a file's sequence number which snapshot had added it, and now reads that from the manifest.

**Tests.** `test_restore.py`: a surviving writer with no step, and a ticket across two restores of one backup. Also a ticket
and a follower's position with no step. The script now passes.

**Cost.** Two writers share a token once in 16 million such meetings. Snapshots gain an optional `ticket_base`, which the last release drops, so its nodes must
not run after this release's `accept-loss`. If one joins a cluster that was wholly upgraded, writers whose shards it takes get `stream_fenced`.

Snapshots gain about 10 bytes for each claim. A round of maintenance parses its manifests once more. During a roll, an old node that folds a manifest gives
its `EXISTING` entries ids of the old form, which name no snapshot, as those of expired ones do.
