# N541 and N585: Going back to an earlier tokens file was refused, so its revocations had no effect

**Found by** two independent model-run tests, of the core and of the operator's tools. N335's fix caused it.

**How it showed.** The files had no last newline. The last token was replaced, and the first file was then put back. The node logged that it "ends within a token", and kept the token that it should have revoked.

**Cause.** A file counted as cut short if its last word began any word of an earlier file, and a whole token begins itself.

**Fix.** A word that an earlier file had whole is whole.

**Test.** `test_an_earlier_tokens_file_without_a_last_newline_is_taken_again` failed first.

**Cost.** None.
