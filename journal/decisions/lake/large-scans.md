Superseded in part by [scans that wait](scans-that-wait.md).

# Large scans against Iceberg's own reader

*Is a scan as quick as Iceberg's reader?*

Scans no longer keep a thread or a fixed share of memory: see [scans that wait](scans-that-wait.md).

## The problem

A large scan should be no slower than reading the table with Iceberg's Java reader. On [one thread, in memory](../speed/first-release.md#parquet-and-iceberg-alone),
ours was twice as fast. But a client's scan also waits for the store, is encoded again by the node, crosses HTTP and is
decoded a second time, and the stock reader does only the first of those.

## Method

`ScanBenchmark` fills two tables on one node with 3.6 million rows each, about 280 MB in ten files. One is merged in the
background. The other is checkpointed with a crowd of 120 tables every two seconds, so that its passes copy pages. It then
switches the store to the `s3` profile, and lets the readers take turns, four times. All must find the same sum of row ids.

The node, the blob service and the readers share four cores. The stock reader is Iceberg 1.12 with `S3FileIO`, and is handed
the metadata's location.

```sh
mvn -q -Dquick -pl scenarios -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
taskset -c 0-3 java @cluster/src/main/resources/io/tidewater/cluster/jvm.options \
    -cp "$PWD/scenarios/target/test-classes:$(cat scenarios/target/classpath)" \
    io.tidewater.scenarios.peer.ScanBenchmark workloads/varied/large-scan.json $RANDOM
```

## Measured

One run of each build, with a fresh seed, on each of three 4-core virtual machines. Each cell is the median of twelve scans
in ms, and their range. The last three rows are from the runs of the final build.

| reader | merged in the background | copied in bursts |
| --- | --- | --- |
| the Java client, at first | 3,515 (3,180 to 4,182) | 3,096 (2,445 to 3,644) |
| with columns decoded side by side (0d0c42c) | 2,998 (2,606 to 3,377) | 2,660 (1,996 to 3,214) |
| with columns fetched in pieces (bf103c7), and decoded in turn | 3,155 (2,400 to 4,088) | 2,946 (2,318 to 3,827) |
| **with both** | **2,169** (1,993 to 3,016) | **2,144** (1,784 to 2,602) |
| with both, making an object of every value as the stock reader does | 2,620 (2,182 to 3,162) | 2,615 (2,211 to 3,960) |
| stock: `IcebergGenerics.read` | 8,962 (7,419 to 9,672) | 10,100 (8,711 to 12,099) |
| stock, with a file to each of eight threads and rows in no order | 1,802 (1,538 to 2,433) | 2,402 (1,680 to 3,108) |

The scan was never slower than the stock reader as it comes, and is now four times as fast. An engine reads files in parallel,
though, and the first build took up to twice as long as that.

I took decoding for the limit, and spread a batch's columns over the cores, one batch ahead of the client. That gave only 15%.
A request carries 80 MB a second, and a row group's widest column came in one, so the node now waited for the store about as
long as it had decoded. Pieces of 2 MiB alone gave less still. Together they give a third, since each had hidden the other.

Decoding whole row groups side by side would go further, and was not built: each of 16 scans would hold several groups of
rows, where now it holds one more batch.

## What is left

Against eight stock threads a scan is a tenth faster on copied files, and a fifth slower on the others. Making objects, it
is 9% and 45% slower. It delivers one ordered stream and decodes every row twice. A job that wants all its cores on a
large table should checkpoint, and read the receipt with its own engine.

Copied files were no larger here. They cost the stock readers 13% and 33% more time, and ours none. The benchmark does not
check what share of the passes copied.
