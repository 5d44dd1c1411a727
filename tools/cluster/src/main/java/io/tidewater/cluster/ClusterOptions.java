package io.tidewater.cluster;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a {@link LocalCluster}. Start from {@link #in}.
 *
 * @param dir holds the bucket, each node's disk, and the pid and log files
 * @param port node {@code i} listens on {@code port + i} and the blob service on {@code port + 99}; 0 picks free ports
 * @param nodeSettings for every node, by the keys of the flags of {@code tidewater node}
 * @param nodeCores confines each node to this many cores and 4 GiB a core; 0 leaves them the whole machine
 * @param blobCores the same for the blob service, which may also use the cores that are left over
 * @param nodeJvmFlags added to each node's JVM, for a profiler or another collector
 * @param tls with tokens, and with TLS from clients to nodes, between nodes, and from nodes to the store
 * @param nodeBuild a built checkout or unpacked tarball whose nodes to run; absent for this build's
 */
public record ClusterOptions(
        Path dir,
        int nodes,
        int port,
        String blobProfile,
        Map<String, String> nodeSettings,
        int nodeCores,
        int blobCores,
        List<String> nodeJvmFlags,
        boolean tls,
        int buckets,
        @Nullable Path nodeBuild) {

    static final int BLOB_PORT_OFFSET = 99;

    public ClusterOptions {
        if (nodes < 1 || (port != 0 && nodes > BLOB_PORT_OFFSET)) {
            throw new IllegalArgumentException(
                    "a local cluster has from 1 to " + BLOB_PORT_OFFSET + " nodes, not " + nodes);
        }
        if (port < 0 || port + BLOB_PORT_OFFSET > 65_535) {
            throw new IllegalArgumentException(
                    "the first port must be from 1 to " + (65_535 - BLOB_PORT_OFFSET) + ", not " + port);
        }
        if (nodeCores < 0 || blobCores < 0) {
            throw new IllegalArgumentException("a number of cores cannot be negative");
        }
        if (buckets < 1) {
            throw new IllegalArgumentException("a cluster needs at least one bucket");
        }
        dir = dir.toAbsolutePath().normalize();
        nodeSettings = Map.copyOf(nodeSettings);
        nodeJvmFlags = List.copyOf(nodeJvmFlags);
    }

    /** Three unconfined nodes with default settings on free ports, over a store without delays. */
    public static ClusterOptions in(Path dir) {
        return new ClusterOptions(dir, 3, 0, "none", Map.of(), 0, 0, List.of(), false, 1, null);
    }

    public ClusterOptions withNodes(int count) {
        return new ClusterOptions(
                dir,
                count,
                port,
                blobProfile,
                nodeSettings,
                nodeCores,
                blobCores,
                nodeJvmFlags,
                tls,
                buckets,
                nodeBuild);
    }

    public ClusterOptions withPort(int first) {
        return new ClusterOptions(
                dir,
                nodes,
                first,
                blobProfile,
                nodeSettings,
                nodeCores,
                blobCores,
                nodeJvmFlags,
                tls,
                buckets,
                nodeBuild);
    }

    public ClusterOptions withBlobProfile(String profile) {
        return new ClusterOptions(
                dir, nodes, port, profile, nodeSettings, nodeCores, blobCores, nodeJvmFlags, tls, buckets, nodeBuild);
    }

    public ClusterOptions withNodeSettings(Map<String, String> settings) {
        return new ClusterOptions(
                dir, nodes, port, blobProfile, settings, nodeCores, blobCores, nodeJvmFlags, tls, buckets, nodeBuild);
    }

    public ClusterOptions withCores(int eachNode, int blob) {
        return new ClusterOptions(
                dir, nodes, port, blobProfile, nodeSettings, eachNode, blob, nodeJvmFlags, tls, buckets, nodeBuild);
    }

    public ClusterOptions withNodeJvmFlags(List<String> flags) {
        return new ClusterOptions(
                dir, nodes, port, blobProfile, nodeSettings, nodeCores, blobCores, flags, tls, buckets, nodeBuild);
    }

    public ClusterOptions withTls(boolean on) {
        return new ClusterOptions(
                dir,
                nodes,
                port,
                blobProfile,
                nodeSettings,
                nodeCores,
                blobCores,
                nodeJvmFlags,
                on,
                buckets,
                nodeBuild);
    }

    public ClusterOptions withBuckets(int count) {
        return new ClusterOptions(
                dir, nodes, port, blobProfile, nodeSettings, nodeCores, blobCores, nodeJvmFlags, tls, count, nodeBuild);
    }

    public ClusterOptions withNodeBuild(@Nullable Path root) {
        return new ClusterOptions(
                dir, nodes, port, blobProfile, nodeSettings, nodeCores, blobCores, nodeJvmFlags, tls, buckets, root);
    }
}
