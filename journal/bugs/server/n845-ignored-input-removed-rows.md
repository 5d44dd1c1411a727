# N845: A drop ignored its `dry_run`, and a replacement its second filter

**Found by** an independent model-run test of the core.

**How it showed.** `DELETE /v1/tables/T` with `{"dry_run": true}`, which other routes take, dropped the table. A commit with two `replace` parameters replaced by the first alone.

**Cause.** No `DELETE` route read its body, and a parameter's later values were ignored.

**Fix.** Every `DELETE` refuses a body that says anything. `{}`, `null` and `""` pass, since libraries send them for none. A second, different `replace` is refused.

**Test.** `DeletesTest.aDropThatAsksForADryRunIsRefused` and `aReplacementByTwoFiltersIsRefused` failed first.

**Left.** Other parameters still go by their first value, since refusing them could fail a scrape that works today. Of two `where` in a delete's body, the last counts.
