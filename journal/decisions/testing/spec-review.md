# Reading the code against the specifications

*Does the code follow the specifications?*

`lake` encodes Parquet pages and Iceberg metadata itself, `formats` parses Arrow itself, and `store` builds its own S3
requests. Their tests compare them with one Java library each, which shows that two programs agree and not that either
is right. So a reader who had written none of it went through it beside the texts. A second reader did the same on the
finished code, and looked at these notes only afterwards. A third began from them and went elsewhere: to names, nesting,
Spark's other read paths, and our own format's page.

| text | version | compared with |
| --- | --- | --- |
| Iceberg's table specification, for format 2 | `apache/iceberg` 7f879b1 | every field of the metadata, manifest list and manifest; inheritance; transforms; bounds; the Avro and Parquet mappings |
| Iceberg's REST OpenAPI | the same | config, paging, each served route's parameters and errors |
| `parquet.thrift`, `LogicalTypes.md` | `apache/parquet-format` 24102ed | statistics, column chunks, logical types, the old list and map forms |
| Arrow's `Columnar.rst` (IPC), `Schema.fbs` | `apache/arrow` 515410b | framing, buffers, compression, dictionaries, the file form |
| AWS's S3 API model and its guide to conditional writes | botocore 1.43.11, then 1.43.67 | PUT, GET, list, bulk delete and multipart, on both sides: `store` and `blob` |

## What the first reading found, all fixed

| where | what was wrong | test |
| --- | --- | --- |
| S3 client | AWS warns that a listing's 200 may hold invalid XML. The SDK reads an empty or HTML body as a last page without keys, so **a taker could miss a newer snapshot** (rule R4). A page must now say where it ends. | `S3AnswersTest` |
| S3 client | Directory buckets were documented as unsupported, but not refused. | `S3StoreTest` |
| Iceberg | Partitioned by a UUID, a manifest's range was in Java's signed order. **PyIceberg skipped the manifest, and found no rows.** Leaving the ranges out did not help, since PyIceberg then compares each file's UUID with bytes. Such partitioning is refused. | `PartitionTest` |
| Iceberg | An added file should name its snapshot, and ours inherited it. That is legal, but PyIceberg 0.11 stores an inherited id in the entry's status. Appends now name it. | `DataFilesTest` |
| REST | The last page left out `next-page-token`, which must be null. `snapshots=refs` was ignored. A later page of a missing namespace was no 404. | `CatalogTest` |
| Parquet writer | `nan_count` must be set for floating-point chunks. | `LocalParquetFileTest` |
| Parquet reader | Rule 3 for old lists was missing, which dropped a level of struct. A map without values read as a struct. A column that starts in the middle of a row was accepted. | the same |
| Arrow reader | It ignored the metadata version, and Arrow 0.17's mark for compression, so it took compressed bytes for values. | `ArrowTest` |
| blob service | It ignored three of GET's four conditions and `partNumber`, answered `If-Match` on no object with 412 for 404, and took parts under 5 MiB. Listings were in UTF-16 order, did not repeat their parameters, and gave the folder that they started in. | `StockClientTest` |

## What the second reading found, all fixed

Each was reproduced before it was fixed. Changes made to these modules during the reading were read too, and added none.

| where | what was wrong | test |
| --- | --- | --- |
| Iceberg | The library's time transforms put `1969-01-01T00:00:00.999999`, and every such microsecond before 1970, in the period before. **Filters skipped the row, our own too.** Tests against the same library could not see it. | `PartitionTest` |
| Iceberg | Compaction wrote no `DELETED` entries, and its files did not name their snapshot. PyIceberg's `inspect.entries()` failed on every compacted table. | `MaintenanceTest`, `test_stock_readers.py` |
| Iceberg | An upper bound may leave NaN out, and ours did. But Spark and Polars put NaN above every number, so **`x > 5` missed it**. Bounds are optional, and that one is now withheld. | `DataFilesTest`, `test_stock_readers.py` |
| Avro | Every file had the same sync marker, which a string's bound could contain. It is now a hash of the rows. | `ManifestListsTest` |
| REST | `snapshots=refs` cut the snapshot log too. Java's client fetches the other snapshots later, but not the log, by which it travels in time. | `CatalogTest` |
| Arrow reader | Arrow's Java library writes an empty buffer as a length of zero and no frame. With LZ4 that was refused, so a column of empty strings was enough to fail an append. | `ArrowTest` |
| Python client | Record batches may each bring a dictionary. `append` raised pyarrow's own error if together they outgrew the index type or held a null, and refused a dictionary of binary views. | `test_batches.py` |
| blob service | A bulk delete ignored its `Content-MD5`, and each key's ETag or version, so it deleted what S3 would have kept. | `StockClientTest` |

### Compaction's `DELETED` entries

The first reading left these out. A round writes its manifests before it knows its place in the history, snapshot ids
came from that place, and an inherited id makes PyIceberg overwrite the status and read the deleted files too.

| option | cost |
| --- | --- |
| write the working manifest at the commit | up to 4 MiB of encoding while appends wait |
| one more small manifest at the commit | a PUT for each round, and a GET in the next |
| **derive the id from the version that the round read** | none in requests; the entries stay until the next round |

The last works because only one of the rounds that read a snapshot can commit. A later round must still say which
snapshot added a file, and the library's reader gives only sequence numbers. So a compacted file takes the data sequence
number of the version that was read, as Iceberg's own compaction does, and inherits its file sequence number. Where the
two differ, a round added it.

## What the third reading found, all fixed

| where | what was wrong | test |
| --- | --- | --- |
| Avro | Names are ASCII, but Iceberg's library lets other letters through. Avro's C reader, 1.11, **refused every manifest** of a table partitioned by `größe`. They are now escaped; readers match by id. | `PartitionTest` |
| Avro | Partition fields such as `1st` and `_1st` escape to one name. **The table took rows and could never commit them.** It is refused. | `PartitionTest` |
| Iceberg | A column could be named `_deleted`, `_partition` or like another metadata column. Spark then failed on `select *`, and no column can be renamed. Those seven names are refused. | `SchemaTest` |
| format page | A snapshot's `claim` is stored as `["claim", {…}]`, and the page said `{…}`. Its test derived the same mistake from the types. | `FormatDocumentTest` |
| format page | It left out that text can be of indefinite length, that `open` resets `saved_at`, what `drop` and one tablet do to two counters, and how snapshot ids are derived. | `FixtureTest`, for the first two |
| fixture | It had no refused append, no repacked pack, no `released` record, and no snapshot with a merge or logged rows. Nothing checked its contents, though one writing in seven would by chance have repacked its ancestor's pack away. | `FixtureContentsTest` |

### Checking the format's page

Comparing the page with the types shows the fields, and not the bytes or the rules. So a reader of about 230 lines of Python
was written to follow the page, with switches for what only the code said. It is not kept. Two nodes ran for 70 s on a
versioned MinIO bucket, which keeps trimmed objects, with kills, a split, drops, schema changes and misplaced appends. The
reader replayed each log from one snapshot to the next, and compared the states.

| of 352 snapshots | differ, by the old page | by the new |
| --- | --- | --- |
| the claim's shape, after each new claim | 9 | 0 |
| a stream's `saved_at` | at least 56 | 0 |
| **a stream's cursor** | 3 | 0 |
| `installed_schemas`, `retired_through` | 12, 1 | 0 |

The logs held all 18 kinds of record, 992 refused or repeated appends and packs to level 5. The reader's rows, from base
tables, merges, packs and logs, were those that `scan` gave. Storing the claim without its tag would have been neater, but
saves a few bytes a snapshot and changes a format that running clusters hold, so the page changed instead.

The changes from `ec79bf3` to `ae63d71`, where the format was frozen, were then read too, and added no mismatch. They store one
new key, `probes/<n>`, and read manifest lists with Avro's decoder alone. On `ae63d71` the same run gave 425 snapshots, of
which none differed. That code wrote the fixture, in `ad4acfe`, and the Python reader finds all 63 of its rows.

## Checked and right

- The SDK retries nothing beneath our retries: one request for each call on a 503, 429, 500, 409, 400 or hang-up. A 409
  is an unknown outcome and never a rival, and a missing bucket is never a missing key. `S3AnswersTest` now pins these.
- Partition values that were listed before a column was widened still prune and compact.
- Both readers were run over the projects' own test files, with pyarrow 25 as the reference:

| files | the same values | different | refused | no reference |
| --- | --- | --- | --- | --- |
| `apache/parquet-testing`, 83 | 65 | 0 (1 before the fixes) | 16 | 2 |
| `apache/arrow-testing`, integration, 182 | 96 | 0 | 82 | 4 |

Arrow refusals are big-endian files, types that tables lack, nested dictionaries, and decimals beyond their own
precision. Parquet refusals are 11 damaged files, 3 with the deprecated LZ4, a 2 GiB column and Spark's wrapped `INT96`.
None of Arrow's 135 fuzz cases raised anything but our own errors.

- The Python client converted each column of Arrow's `cpp-21.0.0` integration streams that a table can hold, whole and at
  two offsets. About 600 cases gave the same values. Only nanoseconds differed, which it drops by design.
- On a compacted table, Spark and PyIceberg give the same row counts for eight metadata tables, and Spark's `changes`
  gives each row once.
- PyIceberg planned 1,485 filters over edge values in 37 tables, of every transform. It missed a file in three cases.
  It reads a double partition value as a float, so that partitioning is now refused too. It misses a float of minus
  infinity. And it does not wrap
  `truncate` at the lowest integers as Iceberg's Java library, and so Tidewater, does.

- Spark's vectorized reader, which tables with nested columns never reach, read 1.3 million rows of 13 types whose pages go
  from dictionaries to nulls to plain, before and after widening. So did PyIceberg. Spark's streaming read followed 40
  commits and their compactions, and gave each row once.
- 66 random nestings, required at any level and with fields named `element`, `key`, `list` and `array`, read the same in
  Spark, Polars, pyarrow and our own Arrow output. So did twelve column names with dots, quotes, spaces and emoji in Spark,
  Polars and PyIceberg, as plain columns and as partitions.
- Of 100 boto3 calls with awkward keys, ranges, pages and multipart uploads, the blob service and MinIO differed on six. On
  two, MinIO's paging repeats itself. Three are a reversed range, which HTTP lets a server ignore, and suffixes of an empty
  object. The sixth is below.

## Left as it is

| departure | why |
| --- | --- |
| A negative decimal bound takes 16 bytes, not the fewest | Polars 1.44 reads the bound `ff` as 2.55 for -0.01, and an absent one as 0. Sixteen bytes read rightly in every reader tested. |
| No identity partitions of floats or doubles | PyIceberg 0.11 decodes the double 0.1 as 0.10000000149, and a float can be widened. |
| No identity partitions or bounds for UUIDs | Iceberg 1.12 puts `80000000-…` below `00000000-…`, and PyIceberg above. |
| `truncate` wraps at the lowest integers | The specification's result does not fit the type. With width 10 and the lowest `int`, `n < 0` finds nothing in Spark, Polars or PyIceberg. Clamping would trade that for `n = -2147483648`, whose literal Java's readers wrap. We write what Java writes. |
| The metadata log is empty | It is optional, and its files would be deleted while it named them. |
| `current-snapshot-id` is -1 for none | The specification's notes allow it, and Java writes it. |
| Parquet's Brotli and old LZ4; Arrow's list views, run ends and nested dictionaries | Refused by name. |
| The blob service checks no `x-amz-checksum-*` value | Nodes send none, and their objects carry checksums of their own. |
| The blob service's reply to a bulk delete gives a key's carriage return unescaped | The key is deleted, and none of Tidewater's has one. |
| A zero bound takes in both signs, so Spark's `min`, taken from manifests, gives -0.0 for 0.0 | They are equal in SQL, and an exact bound would let Java's order skip a file. |
| Signatures are not corrected for a wrong clock | A node over 15 minutes out is cut off from the store, which is safe. |

PyIceberg 0.11 also fails, with an error, on three things that the specifications allow: a filter on a widened column,
whose old bounds are four bytes; a filter on a name with a dot; and two decimal partition fields of one type, the second
of which Avro names by reference. Polars shares the first and the last. [The catalog's page](../../../docs/catalog.md#tested-readers) lists them.

Nothing here ran against AWS itself.
