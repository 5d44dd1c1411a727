package io.tidewater.cli.bench;

import static java.util.Objects.requireNonNullElse;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.bench.Deployment;
import io.tidewater.blob.Profile;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** {@code --deployed}, and the flags that it stands for. Any of those that is given has the last word. */
final class DeploymentFlags {
    @Option(
            names = "--deployed",
            description = "Short for --tls --blob s3-strict --buckets 8 --partition-by 'day(due_at)'.")
    private boolean deployed;

    @Option(names = "--tls", negatable = true, description = "Tokens, and TLS to nodes, between them and to the store.")
    private @Nullable Boolean tls;

    @Option(
            names = "--blob",
            paramLabel = "PROFILE",
            description = "Replaces the workload's: none, s3, s3-strict or s3-bad.")
    private @Nullable Profile blob;

    @Option(names = "--buckets", paramLabel = "N", description = "How many the cluster has. Default: 1.")
    private @Nullable Integer buckets;

    @Option(
            names = "--partition-by",
            paramLabel = "TRANSFORM",
            description = "For every table. Repeat it for several, or give '' for none.")
    private @Nullable List<String> partitionBy;

    @Option(
            names = "--zones",
            paramLabel = "N",
            description = "Deals nodes and jobs to this many zones, and prices the bytes that cross between them.")
    private int zones;

    Deployment deployment() {
        if (zones < 0) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "--zones cannot be negative");
        }
        Deployment base = deployed ? Deployment.REAL : Deployment.PLAIN;
        return new Deployment(
                requireNonNullElse(tls, base.tls()),
                blob == null ? base.blob() : blob,
                requireNonNullElse(buckets, base.buckets()),
                partitionBy == null
                        ? base.partitionBy()
                        : partitionBy.stream().filter(one -> !one.isBlank()).toList(),
                zones);
    }
}
