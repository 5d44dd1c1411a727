# N712: A post that is held up at a node with a fast clock can be stored twice (open)

**Found by** an independent model-run test of the fixes of N662 and N664. Release 0.3 doubles it too.

**How it shows.** With `key-retention` at 30 s, a node whose clock is ten minutes fast takes a keyed post and is frozen. The client sends it to another node. The first wakes after the key has gone, and stores it again. A node gives a post up after 45 s, so at the default hour only a freeze just before the sending could do it. That was not shown.

**Cause.** A post's date counts the node's own clock, up to an hour ahead, on the belief that a late date only keeps a key longer. That holds for a first copy. A late date also makes a stale copy look fresh.

**Not tried yet.** Dating by the store's time alone would refuse posts while one of its servers is behind. Sending the post's age by the sender's steady clock needs another field, and does not count a freeze between stamping and sending. Two dates, the latest for the key and the earliest for lateness, look the most promising.

**Test.** `LateRepeatsTest.aUsedKeyThatIsHeldUpAtAFastNodeStoresNothing` is expected to fail.
