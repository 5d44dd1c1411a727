# K28: the key of TLS session tickets never changed, and commands mapped their cache at a fixed address

Both were chosen for speed, in [one-connection.md](../../decisions/clients/one-connection.md) and [command-start-up.md](../../decisions/loading/command-start-up.md).

**Fix.** BoringSSL makes and rotates its own key for tickets, in memory. The start-up cache is mapped where the JVM chooses. Mixing the date into
the old key was rejected, since the private key would still open every ticket.

**Tests.** Two in `test_misfit_nodes.py`. `TokensAndTlsTest` required that one node resume another's session, and now requires that it does not.

**Cost.** A restarted node signs a handshake for every client, which is not measured at scale. Each command starts a little later.
