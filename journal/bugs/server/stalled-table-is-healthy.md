# `status TABLE` said `healthy` while that table's merge had stalled

**Found by** an independent model-run test of the core under faults.

**How it showed.** A slow store held one merge for 38 s. `tidewater status` exited 1 and named the table, and `tidewater status` of that table exited 0.

**Cause.** A table's verdict came from its tablets' states, of which only `failing` was unhealthy. Stalls were in the nodes' statuses alone.

**Fix.** A piece of work now knows its table, and the reply about a tablet carries that table's oldest stall at its owner. Matching the names in a node's status would not have done: it has room for five.

**Tests.** `StallTest` stalls eight tables on one node, and `DiagnosisTest` has the verdict.

**Cost.** One optional field, `stall`, in a reply. A node of an earlier release does not send it.
