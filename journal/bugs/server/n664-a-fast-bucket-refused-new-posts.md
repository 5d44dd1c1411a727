# N664: New posts got 410 if one bucket's clock was minutes ahead

**Found by** an independent model-run test of the fixes to the nodes. K105's fix caused it for posts without a key, and N545's for the others.

**Cause.** A post was dated by the first bucket's clock, and judged by that of its log's bucket.

**Fix.** It is dated by the latest of all buckets' clocks. A late date only keeps its key longer.

**Test.** `test_new_posts_are_taken_though_one_buckets_clock_is_ahead` failed first.

**Cost.** A bucket whose clock is ahead makes every key last that much longer, up to two hours.
