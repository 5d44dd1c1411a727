# K9: with every node down, the stored table could be an hour old

**Found by** comparing the manual's pages with each other, and then reproduced by an independent model-run test of the operator's tools.

**How it showed.** The guarantees say that a row reaches the base table within about ten minutes. With the nodes stopped, `table locations`
gave a version that lacked rows merged long before.

**Cause.** [Lazy publishing](../../decisions/table/lazy-publishing.md) was the default. It let six merges share a version unless somebody looked the table up,
and nobody can look a table up when no node runs.

**Fix.** `merges-per-version` is 1 by default, so a merge and its version are stored together, as in 0.1.0. The setting stays, since
released users may have chosen a value, and says what a higher one gives up.

**Test.** `LazyPublishingTest.byDefaultATableThatNobodyAsksForIsPublishedWithinAMergeAge` failed before the change. The other cases of that
class now set the six that they had taken from the default.

**Cost.** Three more PUTs for each background merge. When both ways were measured, with 30,000 tables that nobody reads, the bill was $6.45 an
hour against $3.99. That was not measured again. At an upgrade, each new owner also publishes at once the merges that were waiting.
