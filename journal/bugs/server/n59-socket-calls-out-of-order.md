# N59: a large call frame was overtaken by the frames behind it

**Found by** an independent model-run test of the wire protocol. The next append got `offset_gap`, and a cancel was
ignored.

**Cause.** A call of over 64 KiB was decoded on another thread while later frames went straight on. The order of appends
was also kept for each stream number, so a `call` frame or a new binding lost it.

**Fix.** `ClientSocket` keeps later frames in line behind a call that is being decoded, and stops reading meanwhile.
`Session` keeps the order by table and stream. Appends that a third node relays were not looked into.

**Test.** `ConnectionTest.aLargeCallIsNotOvertakenByTheAppendBehindIt`. It fails on the released build. The script that
showed the bug no longer does.

**Cost.** A connection's other calls wait for the decoding of a large call. Not measured.
