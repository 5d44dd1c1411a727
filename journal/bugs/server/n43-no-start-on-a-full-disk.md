# N43: a node could not start on a full disk, or stayed up without serving

Found by an independent model-run test of the log.

**Causes.** Half of no free space is 0, which is no valid size. The cache needed its folder and lock file. And an `Error` from unpacking
Zstandard's library ended only the main thread, while the port's kept the process alive.

**Fix.** The derived size is at least a byte, and a cache that cannot take its folder holds nothing and logs that. A folder that another node
has is still refused. An `Error` at start closes what was opened, and the node exits with its message.

**Tests.** Two in `test_misfit_nodes.py`. The script now passes.

**Left.** A node needs a few megabytes in the JVM's temporary folder. If that is full it exits and says so, so the script's `--tmp` form still
shows a node that does not start. Shipping the libraries unpacked would tie the package to one platform.
Unpacking Zstandard alone into the node's own folder was weighed too. The node would then start without epoll and BoringSSL, which also unpack there, and be slow in silence.
