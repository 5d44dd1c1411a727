# N36: an append with no rows was acknowledged, and its cursor was lost

**Found by** an independent model-run test of the wire protocol. A blank line or an empty Arrow stream without
`sequence` got 200, and the next open gave an older cursor.

**Cause.** The route asked for `sequence` only when the body had no bytes. Sequence 0 sorts before every other empty
batch at its offset, so the batch was taken for a repeat.

**Fix.** `RowChecker` refuses a batch that decodes to no rows and has a cursor and sequence 0. Every way in passes
there, calls and frames too.

**Test.** `SentAsIsTest.aCursorWithABlankBodyNeedsASequence`. It fails on the released build. The script that showed the
bug no longer does.

**Cost.** A script that sent such batches now gets `bad_request`, and must number them.
