# N120 and N221: After a drop or a rename, the Kafka sink refused good records

Two independent model-run tests of the connectors found these. In N120, a record's schema still named a dropped column, so no record could bring a new one.
In N221, one unrelated bad record moved the sink to a renamed table's new names, and it then skipped every record with the old one.

**Cause.** The sink opens a new writer at each misfit, rebalance and restart, and a new writer knows only the current names.

**Fix.** A connector counts as a writer that is always open. `Fitting` takes a former name to its renamed column and leaves a dropped one out, at any depth, in values and in declared types.

**Rejected.** Keeping the old writer mends one trigger of three. Failing the task would let any producer stop it with one record.

**Tests.** `SinkTest.aFormerNameInARecordsSchemaStopsNoNewColumn` and `formerNamesHoldThroughABadRecordAndARestart` failed before the fix.

**Cost.** A record with a value for a dropped column used to be a dead letter, and is now stored without that value.
