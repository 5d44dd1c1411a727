# A removal that came while the log was stuck never ran

Retention had fixed scenarios, but was in no drawn run. The check that every counter moves in the thousand seeds showed that. A tenth of the seeds
now end with a new table whose rows expire under fresh faults. It comes last, so that the seeds' earlier histories stay as they were.

Seeds 181 and 261 then kept their expired rows for good. No round is queued while a log is stuck, and only a change of the table brought it back to the maintainer's notice.
The job stayed in its queue, so the retention never began another. On an idle table, rows would have stayed until the next write or takeover, with no warning.

Each turn of the shard's chores now looks again at the tables that have jobs. Those are few, so idle tables still cost nothing.
