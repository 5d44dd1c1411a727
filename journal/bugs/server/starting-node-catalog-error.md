# A starting node refused catalog requests in Tidewater's own form

Found by an independent model-run test of the catalog. The status was 503, but PyIceberg reported "unexpected JSON Payload". A stopping node did not show it.

**Cause.** The port opens before the routes exist, and had one refusal for every path.

**Fix.** It is told the catalog's form when it binds.

**Test.** `StartingPortTest`. It uses the new argument, so the failure before the fix was seen only with the script that restarts a node under a reader.

**Cost.** None.
