# N61: A count whose response was cut failed with `bad_request`

Found by an independent model-run test of the wire protocol.

**Cause.** The Java client asked again with `resume=start`, which a count may not have.

**Fix.** It asks again as it first did. Python did not ask again at all, and now does.

**Tests.** `aCountThatIsCutIsAskedForAgainAsItWas` and `test_a_count_that_is_cut_is_asked_for_again` failed before the fix. The
script that showed the bug passes. There is no cost.
