# N43: a node could not start on a full disk, or stayed up without serving

Found by an independent model-run test of the log.

**Causes.** Half of no free space is 0, which is no valid size. The cache needed its folder and lock file. And an `Error` from unpacking
Zstandard's library ended only the main thread, while the port's kept the process alive.

**Fix.** The derived size is at least a byte, and a cache that cannot take its folder holds nothing and logs that. A folder that another node
has is still refused. An `Error` at start closes what was opened, and the node exits with its message.

**Tests.** Two in `test_misfit_nodes.py`. The script now passes.

**A full temporary folder** was left at first: the node exited and said so.

| option | verdict |
| --- | --- |
| Ship the libraries unpacked | It ties the package to one platform |
| Unpack Zstandard alone in the node's own folder | The node would start without epoll and BoringSSL, and be slow in silence |
| Always unpack all four there | A node whose cache disk is full or read-only would no longer start |
| **Unpack all four there if the temporary folder takes no writes, or has under 32 MiB** | Chosen. Other starts are unchanged |

The test that was expected to fail has moved to `test_misfit_nodes.py`, and also requires that epoll is loaded. The one in which a node exits and says why now denies it both folders.
Both put a file in the folder's place, so the check of free space has no test.
