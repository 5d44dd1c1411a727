package io.tidewater.server.settings;

import io.tidewater.lake.history.History;
import io.vertx.core.net.HostAndPort;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Every setting of a node. A test keeps docs/settings.md equal to this table. */
public final class Options {
    private static final List<Setting<?>> DECLARED = new ArrayList<>();

    public static final Setting<Path> CONFIG =
            add("config", Kind.PATH, "", "A file of `key = value` lines with any of these settings.");

    public static final Setting<String> STORE = add(
            "store",
            Kind.URL,
            "",
            "Where the cluster lives, as s3://BUCKET/PREFIX, gs://BUCKET/PREFIX or abfss://CONTAINER@ACCOUNT.dfs.core.windows.net/PREFIX, or several buckets with commas between. Required."
                    + " Nodes with the same store form one cluster.");
    public static final Setting<String> ENDPOINT = add(
            "endpoint",
            Kind.URL,
            "",
            "The URL of a store other than the cloud's own, addressed path-style; or one for each bucket."
                    + " Unset, the cloud's variable applies, such as AWS_ENDPOINT_URL.");
    public static final Setting<String> BUCKET_MOVED = add(
            "bucket-moved",
            Kind.URL,
            "",
            "The endpoint to which the store has moved, or aws. Without it a node refuses a new endpoint, which may lead to a copy.");

    public static final Setting<HostAndPort> LISTEN = add(
            "listen",
            Kind.ADDRESS,
            "127.0.0.1:7400",
            "Where to listen. Anything but loopback needs tokens-file, and tls-cert or plaintext. Port 0 picks a free port.");
    public static final Setting<String> ADVERTISE = add(
            "advertise",
            Kind.URL,
            "",
            "The HOST:PORT or URL at which clients and peers reach this node. Unset, the address it listens on.");
    public static final Setting<Path> TOKENS_FILE = add(
            "tokens-file",
            Kind.PATH,
            "",
            "Tokens and what each may do. Unset, anyone on this machine may do anything.");
    public static final Setting<Path> TLS_CERT =
            add("tls-cert", Kind.PATH, "", "A PEM certificate chain. With tls-key, the node serves only HTTPS.");
    public static final Setting<Path> TLS_KEY = add("tls-key", Kind.PATH, "", "The PEM private key of tls-cert.");
    public static final Setting<Path> TLS_CA = add(
            "tls-ca", Kind.PATH, "", "PEM certificates that peers' certificates must chain to. Unset, the JDK's own.");

    public static final Setting<Boolean> PLAINTEXT = add(
            "plaintext",
            Kind.BOOLEAN,
            "false",
            "Whether to listen beyond loopback without TLS, so that tokens and rows cross the network unencrypted.");

    public static final Setting<Path> DIR = add(
            "dir",
            Kind.PATH,
            "",
            "The node's own directory, which holds nothing that the cluster needs. Unset, ~/.cache/tidewater/HOST-PORT.");
    public static final Setting<Long> CACHE_SIZE = add(
            "cache-size",
            Kind.SIZE,
            "",
            "The most disk that cached packs take. Unset, half of what is free when the node starts.");

    public static final Setting<Long> METADATA_MEMORY = add(
            "metadata-memory",
            Kind.SIZE,
            "",
            "The cache of Iceberg metadata. A second cache of this size keeps new files for 5 s, for scans, and a third the keys of tables with a primary key. Unset, a 32nd of the heap.");
    public static final Setting<Duration> HISTORY = add(
            "history",
            Kind.DURATION,
            Kind.DURATION.printer().apply(History.DEFAULT_KEEP),
            "How long an Iceberg snapshot is kept after the next, and so how far an engine that follows a table may fall behind.");
    public static final Setting<Long> REQUEST_MEMORY = add(
            "request-memory",
            Kind.SIZE,
            "",
            "Memory for calls that await an answer. One token's calls to one table may use half of it. Small appends, and appends that the node relays, each have a further budget of this size. Unset, a 32nd of the heap.");
    public static final Setting<Integer> WAITING_REQUESTS = add(
            "waiting-requests",
            Kind.COUNT,
            "100000",
            "How many calls may await an answer at once. Further ones get `busy`. Appends over a client library's connection do not count.");
    public static final Setting<Integer> CONNECTIONS = add(
            "connections",
            Kind.COUNT,
            "",
            "How many connections may be open. At the limit, the node closes the one that has been idle longest. Unset, the descriptor limit less 4,000, but at most 4,096 for each GiB of heap.");
    public static final Setting<Integer> SCANS = add(
            "scans",
            Kind.COUNT,
            "16",
            "Threads that decode and encode for scans. A scan holds a thread for only one batch at a time.");
    public static final Setting<Boolean> SIGNED_URLS = add(
            "signed-urls",
            Kind.BOOLEAN,
            "true",
            "Whether a scan may send a job to the store for a table's files. If not, they pass through the node.");
    public static final Setting<Duration> URL_LIFE = add(
            "url-life",
            Kind.LIFE_OF_A_URL,
            "5m",
            "How long a signed URL reads its file, up to 7d. A client whose URL has expired asks for another.");
    public static final Setting<String> READER_ROLE = add(
            "reader-role",
            Kind.TEXT,
            "",
            "The ARN of a role whose temporary keys the catalog gives to readers, limited to reading one table. Unset, it gives none.");
    public static final Setting<Duration> DRAIN_TIMEOUT = add(
            "drain-timeout",
            Kind.DURATION,
            "20s",
            "How long a stopping node tries to hand its shards over. The default is below the 30 s that supervisors commonly allow.");

    /** In the order in which help and docs show them. */
    public static final List<Setting<?>> ALL = Stream.concat(DECLARED.stream(), ProtocolOptions.settings().stream())
            .toList();

    private Options() {}

    private static <T> Setting<T> add(String key, Kind<T> kind, String defaultText, String reason) {
        var setting = new Setting<>(key, kind, defaultText, reason);
        DECLARED.add(setting);
        return setting;
    }
}
