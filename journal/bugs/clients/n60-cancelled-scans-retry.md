# N60: Cancelled scans went on retrying

Found by an independent model-run test of the wire protocol: 20 cancelled scans sent about 200 calls in 15 s.

**Cause.** `Scans` never cancelled the call with which it asks for routes.

**Fix.** That call ends with the scan's opening, or with its download. The check that a scan's node is alive also goes on now if its
own call fails, where it stopped for good; that part has no test.

**Test.** `CancelledScanTest` failed before the fix. The script that showed the bug passes. There is no cost.
