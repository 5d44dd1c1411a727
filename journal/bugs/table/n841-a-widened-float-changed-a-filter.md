# N841: After a float was widened, `rows_replaced` gave a filter that missed the replaced rows

**Found by** an independent model-run test of replacements, as a lead from reading the code.

**How it showed.** Rows were replaced where `score = 0.1`, and `score` then became a double. A follower was told to discard by that text. The float 0.1 is the double 0.10000000149011612, so it kept those rows and counted them twice. Ranges were off at their ends.

**Cause.** Only the filter's names were brought up to date, and not its values.

**Fix.** `Filter.restated` also writes each such value as the double that the float was. A value that means the same in both types stays as it was typed.
Writers' filters still go through `Filter.renamed`, since a writer's 0.1 is stored unrounded once the column is wide.

**Test.** `DeletesTest.aFollowersFilterPassesTheReplacedRowsAfterAFloatIsWidened` has a follower obey the message. Four of its five cases failed first.

**Cost.** None. Nothing stored has changed, so earlier replacements are told rightly too.
