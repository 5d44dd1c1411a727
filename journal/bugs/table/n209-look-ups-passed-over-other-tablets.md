# N209: look-ups succeeded while another tablet's merge could not be published

**Found by** an independent model-run test of the core.

**How it showed.** The store refused a table's metadata. A `base_only` scan gave no rows in place of a retry signal, though tablet 1 had merged one.

**Cause.** `Publisher.catchUp` waited only for the home's own merges.

**Fix.** A reader also waits for the merges that other tablets have offered by then.

**Test.** `SlowVersionsTest.aLookUpDoesNotPassOverAnotherTabletsMergeThatCannotBePublished` failed before.

**Left.** The home cannot know of a merge whose offer has not reached it.

**Cost.** A look-up of a busy table with several tablets more often waits for one version.
