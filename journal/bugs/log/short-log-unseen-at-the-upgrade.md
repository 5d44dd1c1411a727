# Nodes ignored what release 0.1's heartbeats showed of a short log

**Found by** an independent model-run reading of the code, as a lead.

**How it showed.** In the simulator the nodes were killed, a log lost its end, and only a heartbeat of format 1, under another address, showed that. The new nodes
served the short log.

**Cause.** Such a node must never count as alive, so its status is never news. Positions were taken only from news.

**Fix.** The positions in every heartbeat that is read are noted, before anything is decided about its node.

**Test.** `LostLogTest.theHeartbeatOfANodeOfFormatOneShowsAShortLogToo`.
