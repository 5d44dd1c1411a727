# A node started with a key or a name by which nobody could connect

Found by an independent model-run test of the operator's tools.

**How it showed.** With a renewed certificate and the old key, a node said that it was ready, closed every connection and logged nothing. With an underscore in its advertised
host it started too, and peers and Java clients refused the address as "not a node's URL".

**Causes.** Only the kind of the key was compared with the certificate. The node's rule for a host was wider than that of `java.net.URI`, which its callers use.

**Fix.** Both stop the start, with the setting's name. The key must make a signature that the certificate verifies.

**Tests.** `test_misfit_nodes.py` and `SafeDefaultsTest`.

**Cost.** A lone node with an underscore in its name, which no Java client used, needs another `advertise`.
