# N842: A holder whose filter could never hold again was told to try again

**Found by** an independent model-run test of replacements.

**How it showed.** A column was renamed and another took its name. An open transaction's replacement by that name got `schema_conflict` with "Try again", and got the same each time.

**Cause.** It shared its message with a delete whose column changes midway, which a second try does mend. A holder keeps the names that it was opened with.

**Fix.** The refusal before any work now says to open the transaction again. It is still a refusal, since either column could be the one meant.

**Test.** `DeletesTest.aFilterDoesNotPassToAColumnThatHasTakenItsName` failed first on the message, and now also follows the advice.
