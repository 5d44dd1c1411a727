# A retention whose reply was lost was set again, after someone had turned it off

**Found by** independent model-run tests of the clients and of recorded histories (N104). A job set a retention and lost the reply. An operator turned the retention
off and loaded old rows. The job's client then set it again, and the rows were erased.

**Cause.** The node refused the repeat with `schema_conflict`. Both clients took that to mean that another rule had changed, read the new revision, and sent the change afresh.
The same loops carried every other rule of a table or a namespace.

**Fix.** The loops are gone, so a change is only ever sent with the revision that its caller read. The node keeps the revision at which each rule last changed, and takes a change
only if its own rule has stood since then. Any other change that is not in force already gets `commit_forgotten`, which also stops the loops of 0.3.0's clients.
Comparing values instead of revisions would have missed off, on, off.

**Cost.** Those revisions are worked out from the log and are not stored, so no format changes. If two admins change different rules and the shard moves between their calls, one may get the error.
One of two admins who change the same rule at once always does. A 0.3.0 client still loops while the table's owner runs 0.3.0.

**Test.** `RepeatedRulesTest`.
