# An owner that woke late said that the store had lost an object

**Found by** an independent model-run test, as a lead.

**Cause.** It was frozen with a write under way, and its successor trimmed the log. On waking it read its earlier objects back, and found them gone and a snapshot beyond its
own end. It rightly stopped, but with the words for a loss, which send an operator to `accept-loss`. A snapshot that it was about to store failed likewise.

**Fix.** Both now say that a later owner has stored that snapshot. A loss is reported only where no snapshot explains it.

**Tests.** One each in `FencingTest` and `ReadBackTest`.
