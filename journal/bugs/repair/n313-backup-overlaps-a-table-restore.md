# N313: A backup that overlapped a table's restore kept its rows without their offsets

**Found by** an independent model-run test of the fixes of backup and restore.

**How it showed.** After a restore from that backup, a job started from 0 and doubled its rows.

**Cause.** The backup could read a tablet before the restore gave it its streams, and the home afterwards.

**Fix.** Where a table was restored alone, homes are always read before the other tablets. That costs two more readings of their logs.

**Test.** The project has none, since the race is hard to force. Only the finder's script shows it.
