# N275: A quiet log that had moved hung when its old bucket died later

**Found by** an independent model-run test of [K108's fix](k108-silence-taken-for-consent.md), which brought it in. No release had it.

**How it showed.** A log's first write after its move took 1.2 s. Long after its snapshot was stored, the old bucket died, and appends hung.

**Cause.** The link in the old bucket must be read once after that first write, and was read only with the second, however much later that came.

**Fix.** It is read as soon as the first write is stored, and never again once it has been seen. That is one more small read for a slow move.

**Test.** `SlowMoveTest`, seen failing first.
