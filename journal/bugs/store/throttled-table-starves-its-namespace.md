# One table that the store throttled held up its namespace's checkpoints for minutes

**Found by** an independent model-run test of the core.

**How it showed.** A proxy answered `503 SlowDown` to uploads under one table's folder, as S3 does for a hot prefix. That table had 800 files to store. A one-row checkpoint of another table in its
namespace took 132 s, against under 0.5 s without the fault.

**Cause.** Each refusal shrank the whole bucket's window, down to 2. A refused upload keeps its due time, so those of the hot table always went first, until each had used up its 30 s.

**Fix.** After 16 refusals in a row a folder's requests move to a second lane, with a window of its own (`Lanes`). Folders take turns there, and one success brings a folder back.
The finder's case now takes under 1 s.

**Rejected.** Sending a refused upload to the back leaves the window shut, and the hundreds that were never sent still ahead. A lane for each folder would send thousands of requests at once to a store that refuses all.

**Test.** `RetryingStoreTest.norDoesAThrottledFolderHoldUpTheRestOfItsBucket`, which failed before.

**Cost.** A store that refuses everything can have four requests from a node in flight, where it had two. A folder that is throttled only in part still narrows its bucket's window.
