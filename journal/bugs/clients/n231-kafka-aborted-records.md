# N231: With the manual's settings, records of aborted Kafka transactions became rows

Found by an independent model-run test of the connectors. A transactional producer's retry was stored twice.

**Cause.** Connect reads uncommitted records by default.

**Fix.** A sink can neither change its consumer's settings nor see the worker's. So unless the connector states an isolation level, a second consumer, `Witness`, reads the same offsets as `read_committed`, and only records that it sees are taken.
A partition with an open transaction is paused, and the others go on.

**Rejected.** Setting the level in the manual's connector came first, and left every other connector as it was. Refusing those would stop every connector of 0.3. Asking the brokers for transactional producers misses those that have expired.

**Tests.** `test_kafka.py::test_an_aborted_record_is_left_out_by_default` failed before. It and `ConnectLoopTest.anOpenTransactionHoldsUpOnlyItsPartitionAndItsAbortStoresNothing` also hold a transaction open.

**Cost.** Such a connector fetches every record twice. If its admin client's user may not read the topic, the task stops and names the setting.
