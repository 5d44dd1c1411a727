# A fenced Java writer could still exit 0 (N328)

Found by an independent model-run test of the fixes to names, types and writers. Its error had gone only into an asynchronous stage that nobody read. Release 0.3.0 has it too.

**Cause.** `whenComplete` keeps the batch's own failure and only suppresses the refusal. A `try` that closed the writer threw the failure once more, which counted as telling the job.

A first fix covered only refused appends, so a `flush`, `close` or `join` that alone threw in such a stage still counted as heard.

**Fix.** One rule for all. Each error by which a writer tells the job counts once, and is taken back if it ends one of the writer's stages. A wait for that stage throws a new error, which counts again.

**Test.** `RefusedStagesTest`, in which six cases failed first.

**Limit.** The client sees only stages of its own futures. [Other threads and futures](k112-k113-losses-that-no-library-sees.md) are still open.
