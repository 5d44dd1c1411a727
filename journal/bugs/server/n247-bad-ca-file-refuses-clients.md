# N247: A bad `tls-ca` file was said to be ignored, but made a node refuse clients

**Found by** an independent model-run test of the operator's tools.

**How it showed.** With the file emptied, the node logged that it kept what it had, and then closed every new WebSocket.

**Cause.** What it had was only the path. Each socket thread read the file again on its first connection.

**Fix.** `HttpOptions` holds the certificates, which are read once and replaced only by a reload that succeeds. That also removed the transport's own second try at reading. It costs nothing.

**Test.** `test_an_emptied_file_of_authorities_keeps_no_client_out`, seen failing first.
