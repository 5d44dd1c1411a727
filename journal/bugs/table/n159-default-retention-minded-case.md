# A namespace's default retention passed over a column in other letter case

**Found by** an independent model-run test of everyday use (N159). A table made from a header in capitals got no retention, though every other command matched that name.

**Cause.** `Retention.ByName.fits` compared names exactly, and so did Python's `apply_retention`.

**Fix.** Both match in any case. A creation's record holds the rules that it came to, so replays are not affected.

**Test.** `RepeatedRulesTest.aDefaultFindsItsColumnInAnyLetterCase`.
