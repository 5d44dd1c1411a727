# K122: an erased customer's name stayed in filters

**Found by** a reading of the manual against its promise of erasure.

**How it showed.** A replacement's filter stayed in the table's properties until 32 others had followed it. Every removal's filter was in a node's log.

**Fix.**

- The purge that expires a replacement's old rows also forgets its filter. A replacement that found no row asks for a purge too.
- One entry, `...`, stands for all that are forgotten, so `rows_replaced` is still raised. Removing every entry would make a node of 0.3 let followers pass.
- The audit log has `?` for each value of a filter, and only the code of a failure, whose message may quote one.
- It also cuts each field by itself and joins blanks. An independent model-run test of the operator's tools had hidden a filter by padding the call.

**A first design** forgot every filter. A follower of a nightly job would then seldom learn which day to discard, so a filter whose values are all dates or times is kept.

**Tests.** `RemovalTest.aReplacementsFilterDoesNotOutliveItsHistory` failed first. `test_audit_log.py` has the log.

**Cost.** A follower that comes over `history` after a replacement by other values must read the table afresh. The audit log no longer says which values were removed.

**Left.** A filter whose purge came before this fix stays until the table's next purge. A dropped column stays in a damaged file: rewriting it is impossible, and deleting it would lose the rows that a repair could save.
