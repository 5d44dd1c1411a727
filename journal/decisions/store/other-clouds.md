# Azure and Google Cloud

*How do nodes speak to two more clouds, and how is that checked without either?*

## The problem

A team on Azure or Google Cloud could not use Tidewater. Neither store speaks enough of S3's API: Azure has its own, and Google's S3 mode has no
put-if-absent that may be mixed with `x-amz-` headers. No real cloud could be reached from where this was built, so the second problem was how to know that any of it is right.

## Options for the requests

A prototype measured the CPU of an 8 KiB PUT over TLS, in bursts of 2,700 on one core (medians of three noisy runs).

| client | first burst, µs | warm, µs | jars |
| --- | --- | --- | --- |
| the project's own connections, for S3, Google and Azure | 1,122; 992; 933 | 218; 192; 237 | none |
| `azure-storage-blob` 12.37 | 3,907 | 659 | 31 MB |
| `google-cloud-storage` 2.78 | 5,025 | 1,322 | 58 MB |

A burst is short of cores, so the clouds' clients lost. Only their credential libraries came in, 13 MB in all, since sign-in has many kinds and changes often.

The prototype was one class with a flag for the cloud, beside S3's. That repeated the choice of connection for each request, the checks on answers and the store's clock.
Now `HttpBucket` has those once, and each cloud says only how it signs, describes a write and lists.

## Decisions

| question | answer | why |
| --- | --- | --- |
| Azure's URL | only `abfss://CONTAINER@ACCOUNT.dfs.…` | Locations go into Iceberg metadata for good, and that is the form that Spark, PyIceberg and Polars all read |
| Azure's checksum | MD5 | Its CRC-64 is not in the JDK, and the store computes an MD5 of each such PUT anyway. It is not measured against a CRC-64 of our own |
| deletes | one request a key, 16 at a time, on both | Azure's batch is multipart with a signature for each part, and Google's bulk delete is recent. The whole counts as progressing while answers come, or a slow store would have it begun again for ever |
| hierarchical accounts | refused | They sort `/` first, and Azurite cannot imitate them. A role on one container may not read the account's kind, so listings are checked too |
| mixed clouds in one cluster | refused | A reader would need two sets of libraries and keys for one table. Backups cross clouds |
| Google's signed URLs | only with a service account's key | Otherwise each URL costs a `signBlob` call. Files then pass through the nodes, which a scan could do already |
| Google's one write a second | `failure-timeout` defaults to 7 s | The quick heartbeat is a sixth of it. 6 s would be exactly the limit, and jitter would lose many. Pacing overwrites inside the bucket was rejected: the wait would count as the bucket being slow, and move logs |
| metadata services | with an endpoint, no default chain runs | Azure's library also gets an HTTP client that reaches only its authority, since one of its variables makes it ask the machine for a region. Google's federated files can name any URL, so those are refused |

## Probes

All nodes overwrote `probes/<n>`, and a node's trial came just after its peer's. On a store with one write a second it got the 429, and took that for its own fault:
in a prototype on a mock, nodes gave way seven times and lost three shards. Now each node has its key, and a throttled trial is no evidence.
A trial also no longer empties its key at once, which was a second write within the second. It deletes it 15 s after the last trial.

A node that alone is throttled for long should still be found, though no test shows that. Its second throttled probe in a row counts as slow, and the placer compares those figures.
A fresh key for each probe would need no such rule, but a late write would then leave garbage without bound.

## How it is checked

- `tidewater bucket test` is the contract test itself, so a user's run on a real bucket is the same test as CI's on the blob service, MinIO and Azurite.
- Azurite is Microsoft's, and checks shared keys, both kinds of signed URL and the listings. It found one fault of ours: it answers a range of an empty blob with a 206 of no bytes.
- The stand-in for Google only repeats our own reading. The one outside check: our signed URL equalled that of `google-cloud-storage` 2.70 byte for byte, in three tries of three. Spark and PyIceberg read from the stand-in with Google's own clients.

## What failed

- **The history check's usual load on Azurite.** A restarted node never came back: "no answer" for minutes. The first guess was our single deletes. But requests on open connections took 11 to 37 ms, while a new connection took 6.9 s, with the listen queue full at 512.
  Azurite has one thread, spent 5 to 9 ms on a request on that busy machine, and seems to accept one connection in each turn of its loop. Timeouts then close connections, which makes it worse. So its run has one bucket, three logs, a `gather` of 200 ms and clients that pause ten times as long.
  Adding a bucket during that run still timed out once, so it has only kills and a freeze.
- **Polars on Azure.** PyIceberg's `StaticTable` chooses its reader by the location for the metadata file, and without it for everything else. So it fell back on PyArrow, which ignored the connection string and ran Azure's default credential chain, once, in a test.
  The example now names `py-io-impl`, and the tests' variables limit that chain to the environment.

## The S3 path

Before and after, alternately, on a shared machine whose noise is larger than any difference.

| | before | after |
| --- | --- | --- |
| `CommitLoad`, µs for a checkpoint's uploads, warm | 281, 313, 305 | 312, 319, 317 |
| the same, first burst | 1,450, 1,401, 1,466 | 1,408, 1,335, 1,578 |
| `CommitLoad`, µs for a log write | 1,538, 1,623, 1,467 | 1,591, 1,429, 1,639 |
| `StoreLoad`, seconds of CPU | 18.9, 18.1 | 19.2, 18.7 |
| a node's start on a new cluster, in ms, with no start-up cache: one build without and with the credential libraries | 2,792, 2,538, 2,597 | 2,476, 2,526, 2,691 |
| these classes in `client.jar` | 85 kB | 39 kB, since it now leaves the clouds' code out |

A new cluster's first start takes one more round trip, in which it learns that it may delete before it writes anything.

## What is left

- Nothing has run on Azure or Google Cloud, and no managed identity or machine's service account has been tried.
- Hierarchical accounts, which many lakes use. They need listings that are sorted by the node.
- Vended keys on those clouds. Google has downscoped tokens. Azure can limit a signature to a folder only in a hierarchical account.
- The stand-in has Google's limit on a key, but not its 1,000 writes a second on a bucket. The simulator has neither.
- The bench's own cluster is always on S3.
