# K5: trash that a lost part of a log had filed deleted files in use

Seen once in [short-logs.md](../../decisions/log/short-logs.md), and reproduced by an independent model-run test of the operator's tools.

**How it showed.** A log lost an end that no heartbeat had reported. The trash from that end deleted the current metadata, so rows from
before the loss could not be read either.

**Cause.** A trash list is true only of a history that includes the records that made it, and nothing tied it to them.

**Fix.** An owner stores a mark at its position before it files trash, so a log that falls short of any trash is refused. The list's key
ends with that position too, which `verify` and `accept-loss` take as evidence. `accept-loss` sets aside exactly the lists from beyond what is
left, and those without a position. It also sets aside a relative's list that names an inherited pack which is in use again, which it used to keep.

Nodes do not read the position in the key. A copy whose trash is newer than both its logs and its marks is torn, and is for the
[restore procedure](../../../docs/backup.md) to find.

**Tests.** `test_restore.py` and `SalvageTest`. The script now passes.

**Cost.** One mark for each sweep that has garbage to file. Trash keys are longer, and the last release reads them as before.
