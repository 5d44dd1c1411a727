# N364: Values that end in their own checksum passed for repeats

**Found by** an independent model-run test of the core.

**How it showed.** A hundred new binary frames were sent at a used offset, key and handle. Each got 200, and none was stored.

**Cause.** A digest knew text and bytes by their length and CRC-32C. Every value that ends in its own CRC-32C has the same one.

**Fix.** From level 4 the digest's low half also has a hash of those bytes that is not linear. The high half is unchanged.

A stored digest does not say which kind it is, and five kinds of record hold one. So rather than mark them all, the owner tries a batch that was refused as other rows once more, with the other kind of digest.
That try can match only a digest of its own kind, so it never weakens a new one.

**Tests.** `test_values_with_equal_checksums_are_told_apart` failed first. `test_repeats_are_confirmed_across_the_rise_to_level_4` guards the second try, and `BatchDigestTest` pins both kinds.

**Cost.** Each byte of text is hashed twice, and a batch that is refused as other rows is logged twice.

**Left.** What was stored before level 4 keeps its weaker digest. A commit that was small before the rise, and is repeated as parts after it, is refused as another commit.
