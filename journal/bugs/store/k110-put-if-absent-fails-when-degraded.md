# K110: a store whose put-if-absent fails only while it is degraded (open)

**Found by** reasoning, when [the probe was mended](put-if-absent-that-is-not-atomic.md). MinIO on several drives was such a store until October 2025. It was not tried on a real one.

**Cause.** Put-if-absent is the only fence. If the store ignores it, a deposed owner's late write replaces its heir's claim, and both can acknowledge rows. The probe runs at the start, when the store is sound.

No fix was built. These were considered:

| option | why not |
| --- | --- |
| Probe again and again | The fault can begin between two probes, and touch only keys on some drives |
| Read each log object back | It adds a request to every append, and the overwrite can come after the read |
| Refuse old MinIO by its version | S3 has no standard way to ask for it, and other stores may have the fault |
| Fence by agreement among the nodes, or by leases | It is another design. Nodes would need durable state or true clocks |

A second look tried the version on a real MinIO of 2025-01-20 with four drives. Its `Server` header is only `MinIO`, and its admin and metrics routes deny a caller without rights of their own, which a node's policy lacks.
Its health route does show the write quorum, so several drives can be told from one. But refusing those would refuse every mended release too.

A read-back cannot end it either. The deposed owner reads back its own bytes, and by then they have replaced the link that led to its heir's rows. A fence that survives an overwrite needs keys that no two writers share, which is another log format.

**Test.** `KnownStoreTroubleTest.aDeposedOwnersLateWriteBreaksNoPromiseOnAStoreThatIgnoresItsCondition` is expected to fail. The simulator stops at the replaced claim,
so it shows that nothing else stops the write, and not which rows would be lost.
