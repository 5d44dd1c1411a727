# A fenced Java writer could still exit 0 (N328)

Found by an independent model-run test of the fixes to names, types and writers. Its error had gone only into an asynchronous stage that nobody read. Release 0.3.0 has it too.

**Cause.** `whenComplete` keeps the batch's own failure and only suppresses the refusal. A `try` that closed the writer threw the failure once more, which counted as telling the job.

**Fix.** In part. Suppressed refusals are found, and what such a close throws is discounted with its refusal.

**Test.** Two cases in `RefusedStagesTest`, which failed first.

**Open.** A `flush` or `close` that alone throws in an asynchronous stage still counts as heard. The same class has it as an expected failure.
