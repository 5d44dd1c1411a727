# N334: A chain with an expired authority was taken up

**Found by** an independent model-run test of K155's fix. Clients then failed with "certificate has expired".

**Cause.** Only the first certificate's date was checked.

**Fix.** The newest certificate of its issuer in the chain must be unexpired too. Links further up are not judged, since a chain may end in an old cross-signature that clients do without.

**Test.** `test_a_chain_with_an_expired_authority_is_not_taken_up` failed first.
