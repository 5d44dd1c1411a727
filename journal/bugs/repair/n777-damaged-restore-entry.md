# N777: A damaged record of an old restore stopped every backup, and `verify` called the cluster sound

**Found by** an independent model-run test of the operator's tools.

**How it showed.** With one bit of `restore/000000000002` flipped, nodes ran and `verify` exited with 0. Every `backup` and `restore --from` the cluster exited with 1.

**Cause.** Both read the newest entry, only for the URLs of the former clusters. `verify` never opened that folder.

**Fix.** They take the newest entry that is not damaged. The one that began the restore has the same URLs. `verify` names a damaged entry, and says to delete it.

**Test.** `test_a_damaged_entry_of_an_old_restore_stops_no_backup_and_verify_names_it` failed before.

**Cost.** If every entry is damaged, the former URLs are not refused as destinations, as was so if they were missing.
