# K33: a test's MinIO did not start, and two test clusters could pick one port

**Found by** CI, which refused a change when `acceptance-swollen_batches-on-minio` gave up in its set-up.

**How it showed.** The harness waited 180 s for MinIO, and its clean-up then raised an `AttributeError` that hid the first failure.
The last line of the captured output was MinIO's own: `--console-address port cannot be same as --address port`.

**Cause.** Two faults, of which the first is the one that CI met.

1. Given no `--console-address`, MinIO asks the system for a free port, even with its console off, before it binds its main
   port. The harness drew that main port from 10,000 to 20,000 and took those to be below the ports that the system hands
   out. Some machines hand them out from about 16,000, so MinIO could be given the number that it was about to bind. That CI's
   machine is one of those is inferred from the message.
2. `Ports.free`, and two copies of it in Python, tried a port and let it go. Until its process bound it, and whenever that
   process was down for a restart, any other suite could draw the same one. Three Java tests took a port from the system's own range.

The first guess was the second fault alone, or two clusters joining through a reused address (N1). Neither explains MinIO's message.

**Fix.** MinIO is given both ports. A port is reserved by holding the UDP port of the same number until the reserving process
ends. That needs no file, works between Java and Python, leaves the TCP port free for the server, and ends with its holder
however that dies. One Python module now serves both Python harnesses, and reads the system's range as Java does. A start now fails as soon as
a process ends, with its log. No retry or longer wait was added.

**Tests.** `PortsTest` draws 500 ports, and found duplicates with the reservation taken out. `test_harness.py` draws from two
processes, and starts MinIO on a port that is taken. The collision inside MinIO is too rare to provoke, and has no test.

**Cost.** One open UDP socket for each port that a test or `tidewater dev --port 0` has drawn.
