# Each snapshot took quadratic time in a shard's changes of owner

**Found by** an independent model-run reading of the log, as a lead beside K126. It was not shown on real nodes. Called alone, the step took 0.7 s for 30,000 owners, on the loop that also answers pings.

**Cause.** A trim finds the segment of every fence, and did so by walking through all segments.

**Fix.** A binary search. The list itself still grows with each owner, which is K126.

**Test.** `ChainTest` counts the segments that are looked at, and failed first.
