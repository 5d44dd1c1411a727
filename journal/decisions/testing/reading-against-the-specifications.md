This entry describes commit 6928d7d3, which was never released. Its code and figures are of that commit, and not of the main line.

# Reading the new code against its specifications

**Problem.** For speed, Tidewater now frames WebSockets, signs S3 requests and signs TLS handshakes itself, and copies Parquet row groups.
Deletes and column changes write new kinds of Iceberg snapshot. Each had been tested mostly against our own other half. So
the code was read afresh against the specifications and other implementations, and the new commands were then used from the manual alone.

## Faults

| fault | how it was found | now |
| --- | --- | --- |
| After `accept-loss`, the timed purge could leave history that reached deleted rows. It counted back from the metadata file to a segment's first sequence number, and a loss leaves a gap of a million | a suspicion, then a test. It takes a gap *after* the delete and enough commits to fill a segment | a segment's entry stores that number |
| `retention set T --by AT` on the column `at` took effect, and reported a conflict. On a namespace it reported success, and did nothing | use | letter case does not matter, as elsewhere |
| `--keep 6M` meant six minutes, and a dry run echoed it as `6m` | use | `m` is refused there, since it has two readings |
| A dry run of a table's retention took a missing column, or a number | use | refused |
| Renaming `buyer.name` to `buyer.login` made `buyer."buyer.login"` | use | refused, with the name to give. Stripping the path would be a guess, since a name may hold a dot |
| A node whose TLS key was not its certificate's started and took shards | `openssl` | it does not start |
| The framing took a continuation with no message, and a message within another | RFC 6455, 5.4 | closed with 1002 |

## What held

| part | check |
| --- | --- |
| WebSocket framing | 100,000 damaged conversations for each end, cut at random, against Netty's decoder: the same bytes, a close wherever it refuses, and every buffer released |
| sessions | 40,000 well-formed frames in random order with extreme values, on two real nodes: no internal error, and the budget came back to zero. Both fuzzers stay, with fewer rounds |
| TLS | OpenSSL 3.0 with a second hello after a retry request, resumption with and without one, a hello in two records, P-384 and P-521, a 4,096-bit PKCS #1 key, and TLS 1.2 |
| SigV4 | read only: encoding, query order, default ports, session tokens and the change of day. A test already compares it with the SDK. Nothing ran against AWS |
| snapshots, manifests, copied groups, dictionaries | 13 random histories of appends, deletes, renames, drops, widenings and compaction, with NaN, signed zeros and strings that no bound can round up. PyIceberg, Polars and reads since a position agreed with a model. Spark read six, and its changelog's inserts less deletes gave each table's count |
| the compiler at idle priority | A wrong guess: that a starved compiler thread would hold up safepoints. Running `javac` for 40 s at a load of 40 on 16 cores, the worst wait was 20 ms, against 11 ms when only nice. A machine with no idle moment at all was not tried |

## Checks that had been narrowed

- The simulator set no retention during lasting damage, because such calls hung when the first bucket was lost. Waiting is right for
  an answer that is stored in a lost bucket, and a cached one could show a rule that was replaced. But a table with its own retention
  needs nothing from there, and no longer asks. Retentions are now left out only when the lost bucket holds the rules, or the log of the shard that
  answers for the namespace.
- Once columns could be dropped, the simulator compared a row's writer with the table's schemas, and no longer with the batch that was
  read. A batch that lacked a live column would have passed. It fails again.

## Left

- A TLS 1.2 hello in two records is refused, since the version is chosen from the first record.
- Masking keys come from `ThreadLocalRandom`, where RFC 6455 wants strong ones. They protect proxies from scripts in browsers, and our client is none.
- A namespace's retention takes any namespace and any column, since the tables may come later. A misspelling keeps rows, and shows only in `retention show TABLE`.
- A folder with a link to its parent is refused with only the path as its cause.
