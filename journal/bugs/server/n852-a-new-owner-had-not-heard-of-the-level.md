# N852: A new owner that had not heard of level 4 stopped its shard on a broken invariant

**Found by** seed 43007701, among the new seeds that were run on 0.4.

**How it showed.** Just after the level rose, a node took over a shard, committed a staged part, and stopped serving with "a log object needs level 4, and the cluster is at 3". No row was lost.

**Cause.** A node asks for the level once in each failure timeout. The last owner had staged the part at level 4, with a digest. The new one read that digest from the log, and copied it into the commit's record.
So "a stale node only writes less" was false for anything that a node writes again. Snapshots had met the same case earlier, and had been given a rule of their own.

**Fix.** That rule now covers log objects too, in `LevelGate`: an object that needs more than the node knows of is stored only if the store shows that level.
Asking at each takeover was weighed, but would have made every takeover of an upgrade wait for one more request.

**Test.** `EarlierLevelTest.aNodeThatHasNotHeardOfTheRiseCommitsWhatAnotherStagedAfterIt` failed with the same error.
Two earlier forms of it passed without the fix. They held back the node's requests for the level, and the node either got an answer to a hedged copy or did not commit at all.

**Cost.** One GET for such an object, for about a second in a cluster's life.
