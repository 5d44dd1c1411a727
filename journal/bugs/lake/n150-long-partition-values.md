# N150: very long partition values ran the owner out of memory

**Found by** an independent model-run test of tables.

**How it showed.** A dozen rows with 16 MiB in their partition column killed a node of 2 GiB.

**Cause.** A manifest list holds each manifest's least and greatest value, and every commit holds and writes the whole list.

**Fix.** Rows whose partition value has over 16,384 characters or bytes go in files without a partition. For tables that already list such values, a range's bounds are cut to 4 KiB as the list is read.

**Tests.** `LongPartitionValuesTest`, whose cases all failed before.

**What failed.** My first limit was 1,024. Two tests fill manifests with values of 10,000 characters, which showed that those work, so I left them their partitions.

**Left.** Manifests that already have such entries keep them.

**Cost.** Readers skip those rows only by column bounds.
