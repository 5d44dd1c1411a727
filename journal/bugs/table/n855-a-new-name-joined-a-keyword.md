# N855, N904: A renamed column's name joined the keyword beside it in a filter

**Found by** an independent model-run test of the core, as a lead from reading. A unit test then showed it, and it was not tried on real processes.

**How it showed.** After `page url` was renamed to `url`, the filter `not"page url"='a'` became `noturl='a'`. A replacement would then be refused, or go by a column called `noturl`, and a follower would be told that filter.

**Cause.** The quotes were all that parted the name from `not`, and the new name needed none.

**Fix.** A blank is put between a new name and a letter beside it.
My first fix covered only names. A model-run test of it showed on real processes that a widened float's value, as in `between'0.1'and'0.3'`, did the same (N904).

**Test.** `FilterTest.aNewNameStaysApartFromTheKeywordsBesideIt` and `soDoesAWidenedFloatsValue` failed first. The fix costs nothing.
