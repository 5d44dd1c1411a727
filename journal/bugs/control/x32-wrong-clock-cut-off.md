# X32: a node whose clock was 15 minutes wrong could not use the store

**Found by** a model-run reading of the manual: clocks "may be wrong by any amount", yet S3 refuses such a signature. The promise had first been given an exception instead.

**How it showed.** On MinIO, a node with a clock a day ahead or behind stopped at its start with `RequestTimeTooSkewed`.

**Cause.** Requests are signed without the SDK's pipeline, which is what corrects a wrong clock.

**Fix.** That refusal's `Date` sets the clock that the bucket's requests are signed by, and the request is tried again. Nothing else uses that clock. The simulator already
runs nodes that are up to seven days wrong.

**Test.** `test_nodes_work_on_a_store_that_refuses_signatures_with_their_time` fails on the format 2 release, both ways.

**Cost.** Such a node now serves, where it was shut out. One that is ahead puts deletion in its shards off by as much, and one that is behind gives receipts an earlier `readable_until`.
Certificates and temporary credentials are still judged by the machine's clock.
