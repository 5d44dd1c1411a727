# A split of a shard with over 1 GiB of rows in memory could not be finished

**Found by** an independent model-run reading of the code, as a lead.

**Cause.** A child's first snapshot holds the rows that are not packed. Past 1 GiB the buffer doubles to the largest array, and the room for compressing was reckoned from the
buffer, which overflowed an `int` at every attempt. Past 2 GiB no array holds the snapshot. The split is in the log by then, so the child would never be served.

**Fix.** A large buffer gets room only for what it holds. A shard that has over 1 GiB of such rows, or over `row-memory`, packs them before it splits, and the call gets `busy` meanwhile.
A lower limit was rejected, since an overloaded shard is the one that must split.

**Tests.** `EnvelopeTest.aBufferOfTheLargestSizeIsStillCompressed` failed with that overflow. `ShortMemoryTest` has the split.
