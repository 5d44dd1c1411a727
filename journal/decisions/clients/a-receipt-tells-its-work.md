# A receipt tells what its checkpoint took

## The problem

A user whose checkpoint took three seconds could not tell whether it had queued behind others, had many partitions to write, or had met a slow store. Each has another remedy. The node's metrics give only sums over all tables.

## The options

| option | verdict |
| --- | --- |
| log the times with the merge | They would survive a takeover, but every merge and snapshot would grow for a hint |
| time the steps in the client | A quick checkpoint is one call, so the client sees no steps |
| **keep them beside the tablet's demand, in memory** | Four reads of the clock and one small record for each pass that a checkpoint waits for, and about 90 bytes in the reply |

A receipt's `work` covers the passes that ended after its call arrived, or after the table's last seal if that was earlier. So a checkpoint that outlasts its seal, and is finished by a watch, still gets its figures.
A checkpoint with nothing to merge gets none, and not those of the one before it. A takeover loses them, and the receipt is no less valid.

Other tablets send theirs with their offer. That is a new field of a call between nodes, so it is sent only from level 5. Before that a receipt counts only the home's pass.

Files and bytes are summed. The times are those of the slowest pass, since passes run side by side and a sum could exceed the checkpoint's own time.

`uploading_millis` is the wait for the data files alone. The version's metadata goes up beside them, and what it adds counts with the commit, which the receipt does not time.
I did not measure the cost apart. In a profile of 667 checkpoints, no method of it was large enough to be listed.
