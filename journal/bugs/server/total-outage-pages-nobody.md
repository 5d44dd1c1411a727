# With every node down, no example alert paged

**Found by** an independent model-run test of the operator's tools, with a real Prometheus.

**How it showed.** A hundred seconds after every node was killed, only a ticket was pending, which said that other nodes would take the shards.

**Cause.** The paging rule compares `tidewater_unserved_shards`, which the nodes themselves export. With no node there is no series, and a comparison with nothing is not true.

**Fix.** The rule also fires when no target of the job is up.

**Test.** `DescriptionsTest.someAlertPagesWithoutAnyNodesMetrics` failed before the fix. It reads the rules and does not evaluate them, since the tests have no Prometheus. The finder's script, which does, was run again.

**Cost.** None.
