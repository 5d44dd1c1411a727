# N305: One Kafka partition without a leader stopped a task's others

An independent model-run test of the connectors found it. The fixes of N113 and K103 caused it, so no release had it.

**Cause.** Before any seek, the sink waited for every partition's earliest offset, which only its leader knows.

**Fix.** It waits a second for the answers, and seeks each partition once its own has come.

**Test.** `ConnectLoopTest.aPartitionWithoutALeaderHoldsUpNoOther` failed before, with and without commits.

**Cost.** While a leader is missing, each poll asks the brokers about it.
