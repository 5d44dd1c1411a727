# N283: A commit that ends in a row of nulls is not confirmed across the rise to level 4

**Found by** an independent model-run test of the fixes of repeats. **It is still open.**

**How it showed.** Stored at level 3 and sent again at level 4, it got `commit_forgotten`. Nothing is lost.

**Cause.** N207's fix counts such rows in the digest, and the stored digest lacks the count.

**Left.** The old digest cannot tell this commit from a shorter one, so confirming it would be a guess.

**Test.** A case of `test_known_repeats.py`, which is expected to fail.
