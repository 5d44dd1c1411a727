# N158: A node whose clock was a few minutes slow signed URLs that had expired

**Found by** an independent model-run test of the log, on MinIO.

**How it showed.** With the clock six minutes behind, every URL in a scan's list of files got 403.

**Cause.** Signatures were dated by the node's clock, and corrected only when the store complained, which it does beyond 15 minutes. A URL lasts five.

**Fix.** All signatures are dated by the node's clock held within what listings have shown of the store's. That also stops a fast clock from lengthening a URL's life. It costs one more reading of the clock for each request.

**Test.** `SignedDateTest`, seen failing first. The finder's script passes.
