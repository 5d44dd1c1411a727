# N231: With the manual's settings, records of aborted Kafka transactions became rows

Found by an independent model-run test of the connectors. A transactional producer's retry was stored twice.

**Cause.** Connect reads uncommitted records by default.

**Fix, in part.** The manual's connector sets `read_committed`. A sink can neither change its consumer's settings nor see the worker's, so a connector without that line is as before. Refusing those would stop every connector of 0.3.

**Test.** `test_kafka.py` runs the manual's connector, and now aborts a transaction. `test_an_aborted_record_is_left_out_by_default` is expected to fail.
