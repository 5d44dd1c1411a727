# N491 to N494: Four gaps in the fixes of dropped tables, landmarks and endpoints

**Found by** an independent model-run test of those fixes. No release had them.

| id | how it showed | cause | fix |
| --- | --- | --- | --- |
| N491 | Of two dropped tables of one name, the older came back | Their parts were listed in the order in which they had been read | They are sorted by time |
| N492 | After a witnessed loss and a split, no command saw a loss, and the witness exited for ever | The mark went to the closed parent | It goes to the unsplit descendants, and an ended incarnation excuses the landmark |
| N493 | At level 3, a backup with a dropped or re-read table cannot be read by 0.3 | Its result has fields of level 4 | **Still open.** Not tried: keeping those lists in an object that 0.3 does not read |
| N494 | After `bucket-moved`, a node with the former endpoints wrote into the retired bucket | Every recorded list stayed valid | A move deletes the other records, and each bucket's records are judged alone |

**Tests.** `test_witnesses.py` has N492 and N494. N493 is an expected failure in `test_known_restores.py`. For N491, `test_backup_contents.py` checks the order, but does not force the race.
