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

**Tickets** need a step, because a restored bucket looks like a stopped cluster, and a ticket is only numbers that clients compare.
`accept-loss --restored` treats every shard as wound back: it replaces every token, leaps epochs, and gives each table a base, from the clock, that is
added to its generations in every reply. `watch` refuses a generation at or below the base with `bad_ticket`. Leaping the stored generations was rejected,
since a lost ticket would then succeed at once. A plain `accept-loss` does the same for the tables of the shards that lost.

Iceberg snapshot ids follow sequence numbers, and still repeat after a restore. The manual says so.

**Tests.** `test_restore.py`: a surviving writer with no step, and a ticket across two restores of one backup. The script now passes.

**Cost.** Two writers share a token once in 16 million such meetings. Snapshots gain an optional `ticket_base`, which the last release drops, so its nodes must
not run after this release's `accept-loss`. If one joins a cluster that was wholly upgraded, writers whose shards it takes get `stream_fenced`.
