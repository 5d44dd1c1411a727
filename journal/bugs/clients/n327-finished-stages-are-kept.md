# The Java client kept the results of finished stages (N327)

Found by an independent model-run test of the fixes to names, types and writers. A job whose stages gave large results ran out of memory. The fix of K111 caused it.

**Cause.** A stage stayed in the list of watched ones until at least 64 more had been made.

**Fix.** A stage is forgotten when it succeeds. One that runs at once tells no listener, so each new stage also looks at the newest few.

**Test.** `RefusedStagesTest`, which failed first.

**Cost.** One listener for each stage. The last stage that ran at once is kept until the next is made.
