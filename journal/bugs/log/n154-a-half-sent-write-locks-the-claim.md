# N154: on MinIO, a half-sent log write holds up the takeover for 30 s (open)

**Found by** an independent model-run test of the log. The owner's network went while a log object was partly sent. Its other shards were served in 0.3 s, and this one after 30 to 33 s. No row was lost.

**Cause.** MinIO locks the key of a conditional write before it reads the body, and keeps the lock until the idle connection times out. The heir's claim must take that very key.

No fix was built. These were considered:

| option | why not |
| --- | --- |
| Claim the next position | The heir cannot tell a dead sender from a slow one. The write could still end and be acknowledged, behind a claim that never read it |
| More copies of the claim, or shorter timeouts | They wait on the same lock |
| Upload the rows elsewhere, and log a pointer that fits one packet | It would all but close the gap. But every append would wait for two writes in turn, and replay, trimming, backup and repair would all need the new format |
| Fence in another key | That is the new fence which [leaving a dead bucket](../../decisions/log/leaving-a-dead-bucket.md) needs. It risks rows to shorten a stall that ends by itself |

**Why none can be, with one write for each append.** The old owner answers its clients as soon as the store confirms that key. So an heir may serve only once it knows that key's fate, and the store tells nobody until the lock ends.

**Test.** `KnownStoreTroubleTest.aShardIsTakenOverWhileTheStoreLocksTheKeyOfAHalfSentWrite` is expected to fail. It also requires that the append succeeds once the lock ends.
