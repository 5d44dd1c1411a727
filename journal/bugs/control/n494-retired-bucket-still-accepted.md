# N494: After `bucket-moved`, a node with the former endpoints wrote into the retired bucket

**Found by** an independent model-run test of the fixes of X37, K107 and K109. No release had it.

**Cause.** Every recorded list of endpoints stayed valid.

**Fix.** A move deletes the other records, and each bucket's records are judged alone.

**Test.** `test_witnesses.py`.
