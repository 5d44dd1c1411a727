This entry describes commit 6928d7d3, which was never released. Its code and figures are of that commit, and not of the main line. [A later entry](../speed/porting-the-store-and-handshake-work.md) says which parts were ported.

# Cheaper handshakes

## The problem

Each of a burst's 2,000 jobs is a new process, and so needs a full TLS handshake. With an RSA-2048 certificate that took 1.3 to 1.4 ms of a node's CPU,
where a one-second burst allows about 3 ms for everything. In a profile the signature was about 70% of it, the key exchange 17%, and compressing the certificate 5%.

## Options

Thread CPU for the answer to a client's first message, on a busy Zen 5 machine. The variants took turns in one process, 400 times in each of four rounds. These are the last two rounds.

| each row adds to the one before | µs |
| --- | --- |
| BoringSSL alone | 1,323; 1,294 |
| the signature in AWS-LC, through Corretto's provider | 853; 807 |
| **no compression of the certificate** | **739; 718** |
| X25519 without ML-KEM (tried beside the second row) | about 60 to 100 less |

In a node's burst on that machine the handshake threads went from 965 ms for 667 jobs to 294 to 505, over several runs.

**The gain needs AVX-512 IFMA.** With it AWS-LC and OpenSSL both signed in 0.32 ms, and OpenSSL took 0.77 with it masked. On a Zen 3 machine, which lacks it,
a handshake still costs 1.1 to 1.4 ms. There only an EC key helps.

ML-KEM stays. Leaving it out saves under 2% of a burst, and would leave recorded rows open to a future quantum computer.

## Traps

- Netty ignores a signing method, in silence, if the context also has a real key. The context has to be keyless.
- Signing outside Netty's tasks (`USE_TASKS` off) failed every handshake.
- With a keyless context, a session no longer resumed at another node. Naming the session context mended that.
- The provider takes 150 ms to load, so that happens beside the node's joining its cluster. Its jar holds a library for one platform; elsewhere BoringSSL signs.

## Not built

- **A scan on the job's own connection,** to spare its second handshake. Two thirds of the rows would then pass through a second node. By estimate that
  costs about 1 ms for a table of 600 kB, which is what the handshake and its connection cost.
- **One write for the upgrade's answer and the greeting.** It is one of a job's eight writes, or 0.4% of a burst.
