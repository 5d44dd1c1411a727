# K126: a shard's state grows with each change of owner

**Found by** reasoning, after [a soak](../server/k25-slow-leak.md). **It is still open.**

**Cause.** A ticket names the claim that it was issued under, and never expires. So each claim keeps about 25 bytes. With a new owner every five minutes that is 2.6 MB a year.

**Weighed, and not built.** With only the newest links kept, an older ticket could not be judged. Accepting it could report a checkpoint whose rows a wind-back lost. Refusing it would give checkpoints a time bound.

**Test.** `KnownMemoryTest` is expected to fail.
