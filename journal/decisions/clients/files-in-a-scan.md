# Clients decode a table's Parquet files, which travel in the scan's own response

**The problem.** A read cost a node 3 to 4.5 ms, more than the checkpoint before it, and a large scan took 4 times pyarrow's CPU in an
independent model-run trial. Each row was decoded, encoded, sent uncompressed and decoded again.

## Options

Only the last was built. The others lost on paper.

| design | why not |
| --- | --- |
| A call lists files with URLs, and the client does the rest | Python has no CRC-32C, so it could check neither a footer nor a small file's name. Both clients would need the logic of ranges, long footers and dotted names. A file could only be handed over whole or not at all |
| The same in pages, with footers that the node has checked | Each page parses its manifest again, up to 4 MB for 25 files. It needs a second kind of position, and a third request for what the node decodes |
| Everything over the job's WebSocket | Megabytes would queue ahead of acknowledgements and pings |
| **Excerpts as frames of today's response** | chosen |

An *excerpt* is one row group's wanted columns behind a new footer: a small Parquet file, either whole or as signed ranges. So a client joins bytes
and decodes a file, and knows nothing of pruning, stamps or filters. A scan could already resume at a count of rows. That one mechanism now
also serves an expired URL, a store out of reach and a damaged page: the client resumes with `files=store`, `node` or `off`. A scan of up to 1 MiB is the same frames
in one call's reply, relayed to the home's owner, which still holds the files.

A group passes a filter whole if the existing pruner excludes "the filter is false, or one of its columns is null". So there is no second copy of the rules.
Java has `Filter` and could filter for itself, but a selective filter would then download far more, and the clients would differ.

The node still fetches files of up to 1 MiB whole, since only the checksum in the name covers their page headers, and they need no handshake with the store.

## Measured

Three cores of a crowded machine held one node, the blob service and the client, with no TLS and no store latency. CPU is in ms for each read, from one run of 3 s after
2 s of warming. `python/tests/benchmark_reads.py` gives the Python rows. `off` is the way of before.

| read | pyarrow on the store | `store`: client + node | `node` | `off` |
| --- | --- | --- | --- | --- |
| Python, 3 million rows, 12 files, 34 MB | 372 | 369 + 21 | 426 + 74 | 233 + 543 |
| Python, 10,000 rows of 1,000 columns | 313 | 394 + 43 | 391 + 77 | 184 + 533 |
| Python, 3,000 rows, not fresh | 5.5 | 3.5 + 5.2 | 3.5 + 4.1 | 2.7 + 5.8 |
| Java 17, 3 million rows | | 391 + 14 | 368 + 93 | 229 + 553 |
| Java 17, 1,000 columns | | 336 + 33 | 408 + 60 | 86 + 445 |

So the large read costs 1.05 times pyarrow's CPU, against 2.1 before on these rows. Its wall time is 205 ms against pyarrow's 141, since row groups are
decoded one after another, with only their columns side by side. A second run gave the wide read 283 in the client against pyarrow's 357, so trust these to a quarter.
A small read that is not fresh gains nothing: it is the look-up's log write and two GETs. The command line, without its start-up cache, took 2.1 to 2.2 s for
the large read against 1.8 to 2.4, and 0.15 s more for the small one.

`SmallReadsBenchmark` has 100 jobs each read 2,850 fresh rows from two new nodes. Over its last six rounds of each kind, a read cost the nodes 2.5 to 6.6 ms
(median 3.7) against 3.7 to 9.9 (6.9). The job paid 1.6 to 3.4 against 1.4 to 2.8. Most of the rest is the compiler: after 6,000 more reads the nodes paid 1.4 ms and the
job 1.5, with no hot spot in the profile.

`burst-then-read` with 150 jobs, as deployed, on those three cores together with its load, showed no gain beyond its noise:

| | p99 until read, ms | nodes' ms for a job, checkpoint included | the load's |
| --- | --- | --- | --- |
| `off` | 2,736; 4,948 | 26; 43 | 12; 19 |
| `store`, by the JDK's `HttpURLConnection` | 4,194; 5,538 | 24; 34 | 32; 40 |
| that, with whole tables in the load's rehearsal | 4,522; 4,080 | 9 (a bad baseline); 26 | 38; 36 |
| `node`, one run | 4,162 | 34 | 21 |
| **`store`, by Netty**, one run | 3,686 | 22 | 21 |

I took the load's doubled CPU for the compiler, and had it rehearse such reads. That changed nothing. The cause was the few tables over 1 MiB: each client read all the JDK's
authorities, and used the JDK's TLS for the first time. The store is now read with the client's own sockets and one shared list of authorities. The first way is in the commit "Let clients
read a table's Parquet files themselves". With shared cores, moving work to the load cannot shorten the wait, so only a full run can judge that.

## What I got wrong

- pyarrow gives nulls for the required fields of a null struct, where a node gives zeros. The tables compare as equal, but `write_table` refuses the first. The drawn test
  found it only because it writes each result.
- Turning to the node hides a client that cannot decode. So the tests also assert, by the node's counters, that it decoded nothing.
- The tests of a scan that outlives its node padded rows with `x`. As Parquet, the whole table then arrived before the stop. They now pad with random bytes.

## What it costs

The Java client gains zstd-jni and Parquet's format classes, 7.4 MB. parquet-java, the other codecs and SLF4J stay out. A large scan of a receipt first spends
one refused call. A process that cannot reach the store waits up to 3 s once.
