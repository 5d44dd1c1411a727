# N334: A chain with an expired authority is taken up

**Found by** an independent model-run test of K155's fix. Clients then failed with "certificate has expired". **It is still open.**

**Cause.** Only the first certificate's date is checked.

**Not tried.** Refusing every expired link would refuse chains that end in a harmless old cross-signature. The first certificate's own issuer could be checked.

**Test.** `test_a_chain_with_an_expired_authority_is_not_taken_up`, which is expected to fail.
