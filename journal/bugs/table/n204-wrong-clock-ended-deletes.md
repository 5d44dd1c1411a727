# N204: a clock that was over a week wrong ended the deletes under way

**Found by** an independent model-run test of the core.

**How it showed.** The owner's clock stepped eight days ahead, and a second delete began. The first then got `bad_ticket`.

**Cause.** Cuts were dated and aged by the node's own clock. A clock that was slow at the first delete did the same.

**Fix.** From level 4, `make-cut` also has the store's time. The later of the two dates a cut, and the earlier ages the others, so one wrong clock forgets nothing early.

**Test.** `RemovingRowsTest.aWrongClockDoesNotMakeOneDeleteEndAnother` failed before, both ways.

**Left.** The finder read that past committers of a transaction are aged in the same way. That was not looked into.

**Cost.** One stored field.
