# K120: signed URLs and requests outlive their token

**Found by** a reading of the manual. **It is still open.**

**How it shows.** After a token is revoked, its signed URLs work for up to 5 minutes, and its signed requests for 15.

**Cause.** The store judges a signature by itself, and knows nothing of tokens.

**Weighed, and not built.** A signature can be withdrawn only by changing the store's key, which nodes cannot do and which would stop every reader. Sending all reads through nodes is `signed-urls` turned off.
A shorter `url-life` only narrows the gap, and the 15 minutes are the store's own allowance for clocks.

**Test.** `test_reloading.py` has an expected failure.
