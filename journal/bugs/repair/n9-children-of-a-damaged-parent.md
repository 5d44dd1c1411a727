# N9: `accept-loss` deleted two sound shards over one lost object of their parent

Found by an independent model-run test of the operator's tools.

**How it showed.** A split shard lost its closing snapshot. `accept-loss` named only the parent, deleted every object of both
children, and all their tables were gone. `verify` then listed the tables' Parquet files as strays, which the manual called safe to delete.

**Cause.** A parent that did not replay to its split was taken for one that had never split, and its children for leftovers.

**Fix.** `Remains` goes on to the children whenever anything is stored under their names. The parent gets a new closing
snapshot, and if that is the only damage no other shard is touched. A child without a snapshot starts from what is left of its
parent, as a loss. The command now deletes only trash lists, after copying them to `given-up/`, where it also copies the logs
and snapshots that the next owners will trim. The plan names each table that loses rows or vanishes, in a dry run too. A table
that only lost objects knew of cannot be named, since a base table's metadata does not hold its name.

`verify` lists unknown uploads as `given_up` once any shard has been mended, and says that they may be the last copy of rows. It
lists neither orphans nor strays when it finds a fault or a log moves. The manual calls nothing safe to delete.

**Tests.** `test_accept_loss.py`, and `SalvageTest` for the plan and for a parent that lost its split. The script now passes.

**Cost.** The copies stay until an operator deletes them. The command lists all uploads once, as `verify` does.
