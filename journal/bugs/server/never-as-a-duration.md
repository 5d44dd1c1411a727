# `sweep-interval=999999d` kept a node from serving

**Found by** an independent model-run test, as a lead.

**Cause.** Timers count nanoseconds, of which a `long` holds 292 years. The setting was accepted and overflowed later, as other intervals would have.

**Fix.** Any duration over 100 years counts as 100 years, in the one place where durations are read. `gather` and `failure-timeout` are multiplied, so over 30 days they are refused by name.

**Test.** `ServerSettingsTest.aDurationThatMeansNeverCountsAsACentury`.
