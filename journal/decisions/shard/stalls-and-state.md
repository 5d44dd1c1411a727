# Stuck work, and state that only grows

*How is stuck work shown, and state bounded?*

## Status said "healthy"

A hung schema change and a merge that was never published both left `tidewater status` healthy, because it reported only the
troubles that somebody had thought of.

| option | verdict |
| --- | --- |
| report each failure where it is caught | misses what hangs, and what nobody started |
| a timer round every future | says that something is slow, not what is owed; and misses what nobody started |
| **read from the manifest what is owed, and see whether it shrinks** | kept, for merges, intents and the log |

The manifest is the list of debts whatever the code does: a sealed generation must be retired, an intent must end. `Arrears`
walks it every 3 s. Work that is not in the manifest, such as a takeover or a chore, registers with the same `Stalls` by hand.
Failures only supply the cause.

## The schema change that hung

Each change sent the table's whole history of schemas to each tablet, all at once. With 256 tablets the request passed its limit
after 20 to 50 changes, and was sent again for ever. A change now sends only the new schema, 20,000 columns at a time, and a shard
holds one copy of each schema. 200 changes of a 50-column table of 256 tablets take 0.2 to 0.5 s each.

## A budget for streams

100,000 cursors of 16 KiB are 1.6 GB in one tablet, and killed each node that took the shard.

- **A fixed limit for a tablet** does not bound a node, which has thousands.
- **Refusing before the log** can refuse the second copy of a batch whose first copy is being stored.
- **A ration that goes through the log** was kept. Past half of the node's budget the owner logs how large a tablet may grow: a
  256th of the room that is left. A replay refuses the same records, and a version 1 log, which has no ration, replays as it did.

With a 2 GiB heap the flood is now refused after 2,390 streams, the live heap is 71 MiB, and other tables' appends took at most 1 s.

## Late opens

A stream remembered only its present writer, so a late copy of an earlier open looked new. A tablet now keeps fingerprints of
replaced writers, also of deleted streams. I first kept an hour of them, and the test that a manifest levels off failed, rightly.
It is 128 and two a stream. An open that is older than that can still fence a writer, which loses no row.
