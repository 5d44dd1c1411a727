# Starting a command in 0.4 s on a JVM

*How does a JVM command start quickly?*

A command loads thousands of classes (picocli, Jackson, Netty and the JDK's own) to send one request. The aim was 0.4 s.
A native image or a second CLI in another language would meet it easily, but each is another toolchain, and the second
is another copy of the retry rules. Neither was tried.

## What is in place

- An ahead-of-time cache, recorded at build time from everyday commands against a real node. All but about 50 of a
  command's classes come from it.
- One jar that holds only what client commands use.
- picocli's jar is rewritten to Java 8 class files, because JDK 25 leaves Java 5 classes, and all that refer to them, out
  of the cache.
- Only the subcommand that is named gets built, and Jackson and Netty initialise on four other threads meanwhile.
- The launcher finds the JDK by reading `release` files, in 6 ms, and starts no JVM to ask.

## The missing 300 ms

With all of that, even `--help` took 0.67 s on a quiet VM. The first guess was that the cache did not apply there.
`-XX:AOTMode=on` showed that it did. A log of class initialisation with uptimes then showed `System.exit` being called at
0.33 s, in a process that ended at 0.67 s.

HotSpot waits up to 300 ms at exit for threads that are in native code, daemons included, and an idle Netty loop is in
`epoll_wait`. Warming Netty up on another thread had given that wait to commands that never use the network, too. Timing
inside the JVM cannot show it.

`Main` now gives each loop a task that parks it, which takes the thread out of native code. Shutting the loops down would
do as well, but would race with the warm-up thread and with late callbacks, and Netty logs each of those. A shutdown hook
in the client library would spare every Java job the wait, but would run beside the job's own hooks, which may still be
flushing a stream.

Medians of `table list` on an 8-core VM with the `s3` store profile, 11 or 21 runs each:

| variant | before | after |
| --- | --- | --- |
| as shipped | 0.75 s | 0.44 s |
| without the cache | 1.13 s | 0.84 s |
| with the optimising compiler on | 0.74 s | 0.46 s |
| replaying the training profiles | 0.73 s | 0.45 s |
| with generated reflective accessors | 0.75 s | 0.44 s |

So the cache and the exit mattered most. Commands that wait on the store still ended after 0.4 s, as did any over TLS.

## The next 100 ms

A log of class initialisation by thread showed three threads standing still together. picocli probes for Groovy, and the
JDK for service providers. A class that is missing makes the JVM open every jar on its path, and there were 130, Hadoop's
among them: 100 ms of CPU on a busy machine, against about 30 for two dozen. Client commands now run from one merged
`client.jar`. The first attempt gained nothing, because the merged jar had kept the manifest that names all the others.

The price is a list of libraries in `cli/pom.xml`. One that is missing fails the training run or the command tests, as three
did at first.

| also tried | result |
| --- | --- |
| recording the cache in a JVM that runs only commands, with TLS, Parquet and Arrow | kept. The JVM loads every recorded class at start, 5,900 now against 4,450, but TLS commands gain 0.17 s |
| mapping the cache at its own address | kept; about 15% of an empty start on a busy machine. That gives up address randomisation for the cache, in commands only |
| one compiler thread | kept; the same time, and a fifth less CPU |
| the flags of short commands for `scan --count` and small limits | kept; half the CPU, which is what counts on two cores |
| a cache without linked classes, loaded on demand | slower, with 40% more CPU |
| interpreting only, or compiling later | slower: a command runs too much bytecode |
| huge pages | slower |

Medians of 21 alternating runs on an 8-core VM, with the `s3` store profile:

| command | before | after | CPU before | CPU after |
| --- | --- | --- | --- | --- |
| `status` | 0.26 s | 0.20 s | 0.64 s | 0.46 s |
| `table list` | 0.37 s | 0.32 s | 0.65 s | 0.50 s |
| `scan --limit 5` | 0.39 s | 0.28 s | 1.05 s | 0.43 s |
| the same on 2 cores | 0.57 s | 0.37 s | 0.97 s | 0.42 s |
| `status` over TLS | 0.51 s | 0.34 s | 0.97 s | 0.64 s |

This VM was faster than the one above, so only the pairs compare. A command now sends its first request after about 0.17 s,
of which the JVM's own start is 0.07 s. The rest is the store: `table list` waits for a log write by each of twelve shards
(rule R6), and a small `append` for four in a row. On a machine whose cores were all taken, no variant stayed under 0.4 s.
[The first release's figures](../speed/first-release.md#the-command-line) time each command.
