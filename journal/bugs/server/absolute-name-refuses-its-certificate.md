# A node with an absolute name refused its own certificate

Found by an independent model-run test of the fixes for [misfit nodes](misfit-node-looks-healthy.md). No release had the fault.

**How it showed.** Nodes that were advertised as `n.example.`, with a certificate for `n.example`, ran on the last release and now did not start.

**Cause.** The JDK drops the last dot before it compares names, and the library that makes the check at the start does not.

**Fix.** The check drops it too.

**Wrong guesses.** Capitals, IPv6 addresses, and a common name beside other kinds of names were all accepted already.

**Test.** `test_misfit_nodes.py`.
