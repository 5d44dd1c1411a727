# A node with the wrong certificate or `node` token looked healthy, and gave good tokens a 401

Found by an independent model-run test of the operator's tools.

**Causes.** Nothing compared a certificate with its node's address. A node that is cut off gives up its shards by saying that it is draining, which
`status` took for a planned stop. It was ready as soon as heartbeats showed that others served every shard. And a peer's refusal of the node's token was
passed on as the outcome of the client's call.

**Fix.** A certificate for another name stops the start. A node that is cut off reports a stall with its last ping's failure, so `status` is `unhealthy`
and the alert fires. It is not ready before it has reached most live nodes. A peer's refusal is `unavailable`, and names the `node` token.

**Tests.** Three in `test_misfit_nodes.py`. They replace two that watched for a fixed time, and now wait for the right answer.
