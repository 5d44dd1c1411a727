# One damaged object stopped `accept-loss`

Found by an independent model-run test of the operator's tools, partly from another's leads.

**How it showed.** With a flipped bit in a trash list, the command barred every log and then failed, as did each later run, so sound shards
were shut too. A damaged heartbeat stopped it, and `table locations`, at the start. A damaged log object shut its shard, and could not be given up.

**Cause.** The command allowed for missing objects, but decoded those that were there as if they must be sound.

**Fix.** A damaged list is set aside, since it may name anything. A damaged heartbeat is passed over, as nodes do. A damaged log object counts as
lost: the plan names its position, and it is copied to `given-up/`.

**Not done.** Catching every `corrupt` would have been shorter, but that is also the answer to a later release's record, which is sound and must not be
given up. So only a failed checksum counts.

**A damaged snapshot** was at first left to stop the command. It now counts as lost too, and shows only how far its log had come. That costs the shard all that was trimmed,
which the plan says before anything changes. A split shard's costs its children nothing. If the log that it stands for is still whole, the command says to delete it, and gives up nothing.

**Test.** `SalvageTest`.
