# The Kafka sink's cursor passed a record that had stopped the task

An independent model-run test sent a good record, a JSON array and another good record to a real worker, with `errors.tolerance=none`.
The task failed at the second, as it should, but the table held the first and the third.

Records that name no table are reported after the rest of their poll has been taken, so that a wait for Tidewater does not report them twice.
Connect flushes a task that has failed, and that stored the later rows with a cursor beyond the bad record. A user who then mended
the route, or added a transform, and restarted the task lost that record without a word. A value that misfits its column never had this fault.

Unless errors are tolerated, routing now stops at a partition's first such record. Reporting it first would also do, but would hold back the good rows before it.
`SinkTest.aRecordThatStopsTheTaskForWantOfATableIsStoredOnceTheRouteIsMended` found ids 0 and 2 before the fix.

**A second reading** found the fix sound, and the kind not closed. A poll's records are taken table by table. If a record's own table was missing or too narrow, a table that came earlier
had already taken later records, and the flush moved its cursor on. Routing the record there then lost it, as before. A partition now sends nothing while a poll for several tables
is half taken, and commits no offset past what it holds. `noOtherTablesCursorPassesARecordThatStopsTheTask` has both cases.
