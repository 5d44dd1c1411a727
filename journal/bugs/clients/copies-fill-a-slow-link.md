# K185: behind a slow proxy, copies of one log write kept each other from finishing

**Found by** an independent model-run test of the cluster, with a proxy that buffers and carries 150 KB a second.

**How it showed.** One append of 900 KB, for which that link needs 6 s, was unacknowledged after 106 s. The node had sent 10.7 MB. No row was lost.

**Cause.** The write was hedged twice within half a second. Each copy had a third of the link, all three timed out, and each retry was hedged again. The proxy still delivered the abandoned copies.

**Fix.** Once a timeout has shown the link to be slow, a request of 256 KiB or more is not hedged, and is tried again only when no copy is left.

**A wrong guess.** Stopping the hedges alone gave 86 s, since each of the first copies was still retried by itself.

**Test.** `SharedLinkTest.onceAnUploadHasFallenShortItGoesOneCopyAtATime` failed before. The finder's case now ends after 55 s, and 500 KB at 80 KB a second after 77 s.
That is still nine times what the link needs, or more: the first copies are sent before anything shows that it is slow, and the object is then read back.

**Cost.** After such a timeout, large requests go unhedged until one is answered quickly. Dead connections look the same as a slow link: a model-run test of this fix left six uploads
of 4 MB unanswered in a row, and the append took 153 s where it had taken 27 s. We kept the fix, since that ends, and the first case had not.

**Still open.** The six lost uploads now end within 40 s (`SharedLinkTest`). The slow proxy is that test's expected failure. Until the first timeout, a proxy that has taken the whole body looks exactly like a lost request.
Waiting longer, or not hedging, would slow recovery from every lost log write, which is far commoner. The append does end, so nothing was changed.
