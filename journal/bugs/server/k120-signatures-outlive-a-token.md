# K120: signed URLs and requests outlive their token

**Found by** a reading of the manual. **It is still open.**

**How it shows.** After a token is revoked, its signed URLs work for up to 5 minutes, and its signed requests for 15.

**Cause.** The store judges a signature by itself, and knows nothing of tokens.

**Weighed, and not built.** A signature can be withdrawn only by changing the store's key, which nodes cannot do and which would stop every reader. Sending all reads through nodes is `signed-urls` turned off.
A shorter `url-life` only narrows the gap, and the 15 minutes are the store's own allowance for clocks.

Dating a signed request ten minutes back would narrow its gap to five, but fails every read on a store that allows less than S3 does.

**What a signature gives away.** It opens one file, which never changes, and which its holder could have fetched while the token was good. A file's name has its checksum, so a later one cannot be signed for in advance, short of guessing that.

**Test.** `test_reloading.py` has an expected failure.
