# N547: A repeat that named a schema which its table never had got `internal`

**Found by** an independent model-run test of the core, as a lead.

**Cause.** A call whose place is taken is read in its first copy's schema, and that path came before the check of the call's own.

**Fix.** Such a call takes the usual path, which refuses it with `bad_request`.

**Test.** `RepeatedCommitsTest.aRepeatInASchemaThatTheTableNeverHadIsABadRequest` failed first.

**Cost.** None.
