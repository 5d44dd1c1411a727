# A repeated restore of one table reported rows that the table no longer had

An independent model-run test restored a table of six rows, deleted five, and ran the restore again. It printed "Restored ... with 6 rows" and exited with 0, and the table had one.
The command took its own transaction's cursor for proof that its work was done, which is what makes it safe to run again after a kill.

Refusing every repeat would fail a run that was killed just after its commit. So a repeat is refused if the table has fewer rows than were restored, and otherwise says that
it changed nothing. A table that has lost rows and gained as many still gets that second answer, with exit code 0.
