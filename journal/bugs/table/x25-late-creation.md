# X25: a `create_table` that came 10,000 drops late made its table again

Found by a reading of the manual against the stored format, and reproduced in the simulator.

**How it showed.** A table was created and dropped, and its shard saw 10,050 more removals. The creation was sent again, as a paused client would, and made an empty table with the old id.
That is worse than it looks: the table gets the old folder, which a trash list may be about to empty.

**Cause.** A manifest keeps the newest 10,000 tombstones, and nothing stood for the older ones.

**Fix.** Before a removal that may push a tombstone out, the owner stores it as an empty object under `dropped/` (`Tombstones`). A creation in a shard whose tombstones are full looks there.
No record changes its meaning, so nodes of the last release replay the same log.

**Not chosen.** A time in each id, with a horizon, would let one client's wrong clock shut out all others, and clients may choose their ids. Keeping every tombstone in the manifest has no bound on memory.

**Test.** `LateCreationTest`, which got a table before the fix. It changes the owner in between.

**Cost.** Past a shard's 10,000th removal, each further one writes an empty object that stays for ever, and each creation reads one key. Both then need the bucket of the first shard that it descends from.

**Left.** Tombstones that an earlier release pushes out are gone. A node's own late `install_tablet` is still stopped only by the manifest's.
