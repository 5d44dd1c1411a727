# N851: The simulator counted a forgotten stream's rows against a new stream of its name

**Found by** seed 42000688, among the new seeds that were run on 0.4. The fault was in the check.

**How it showed.** `RestoresAreExact` said that a restored table held 17 rows of a stream whose offset was 0.

**Cause.** An accepted loss had left the table ahead of its offsets. The plan said so, and a stand-in blocked new streams until the simulated operator deleted it.
Simulated writers take new names after such a loss, but one had begun its open before it, and that open was granted afterwards, at offset 0.
That is what [the manual](../../../docs/repair.md) says of a forgotten stream. The check allowed a forgotten stream to be absent, but not to have been begun anew.

**Fix.** In a table that had a stand-in, a stream from before the loss may also match exactly the batches from a later writer on that was given offset 0.
The plainer excuse, to skip every such stream, would have stopped checking their offsets, and was not taken.

**Test.** That seed failed, and passes with only this change. It costs the product nothing.
