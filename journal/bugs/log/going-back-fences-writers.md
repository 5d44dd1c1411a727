# Going back in the middle of a roll fenced live writers

Superseded by [the upgrade to format 3](../../decisions/log/upgrade-to-format-3.md): old and new nodes no longer run together, so every token has its hash.

Found by an independent model-run test of the fix for [N6](../repair/n6-tokens-and-tickets-after-a-restore.md), which brought it in. It was never released.

**How it showed.** One of two nodes was upgraded, and the other stopped. Eight streams that were opened then got `stream_fenced` once the last release ran again.

**Cause.** Tokens with a hash, which the last release refuses, were given as soon as its last node had stopped.

**Fix.** A node that has met one of the last release gives bare counters for 15 minutes more (750 failure timeouts). Waiting for a raised level was
rejected: this release raises none, so no token would have a hash.

**Test.** `GoingBackTest`, which failed before. The script now passes.

**Cost.** Writers that open in those minutes are fenced after a restore only by `accept-loss --restored`, like those from before the upgrade.

**Not fixed.** A node that never met an old one, as the last of a roll, gives hashed tokens at once. Going back from there fences their writers, and the manual says so.
A second look found no way round it: an old node takes only the counter, and a token that is only the counter is what N6 was. A client could strip the hash for an
old node, but old clients could not, and a longer wait only moves the moment. `GoingBackTest` has the case, which is expected to fail.
