package io.tidewater.cluster;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.blob.Ports;
import io.tidewater.client.http.HttpOptions;
import io.tidewater.client.http.HttpTransport;
import io.tidewater.protocol.routing.Transport;
import io.tidewater.server.access.Tokens;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The blob service and some nodes, each a process of this build on loopback. None outlives this process.
 *
 * <p>The constructor only chooses ports, so that a caller can {@link Member#set} what depends on them before {@link
 * #start}. A cluster started on a directory that another has used finds its tables there.
 */
public final class LocalCluster implements AutoCloseable {
    public static final String BUCKET = "tidewater";
    public static final String STORE = "s3://" + BUCKET + "/dev";

    static final String HOST = "127.0.0.1";

    private static final Duration START_LIMIT = Duration.ofMinutes(2);
    private static final Duration STOP_GRACE = Duration.ofSeconds(5);
    private static final Duration STATUS_LIMIT = Duration.ofSeconds(2);
    private static final Duration POLL = Duration.ofMillis(50);
    private static final int MEBIBYTES_A_CORE = 4096;
    /** What a cluster of three nodes splits into under load. Starting so keeps those splits out of measurements. */
    private static final int GROWN_SHARDS = 12;

    private static final List<String> FILE_SETTINGS = List.of("tokens-file", "tls-cert", "tls-key", "tls-ca");

    private final ClusterOptions options;
    private final Member blob;
    private final List<Member> nodes = new ArrayList<>();
    private final List<Integer> spareCpus;
    private final @Nullable Credentials credentials;
    private @Nullable FileChannel lock;

    public LocalCluster(ClusterOptions options) {
        this.options = options;
        if (store().startsWith("abfss://") && givenEndpoint().isEmpty()) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "the blob service does not speak Azure's API: set endpoint to an emulator's URL, or to nothing for Azure itself");
        }
        List<Integer> ports = options.port() == 0
                ? Ports.free(options.nodes() + 1)
                : IntStream.concat(IntStream.range(0, options.nodes()), IntStream.of(ClusterOptions.BLOB_PORT_OFFSET))
                        .mapToObj(offset -> options.port() + offset)
                        .toList();
        credentials = options.tls() ? new Credentials(options.dir().resolve("tls")) : null;
        var cores = Cores.ofThisProcess();
        List<String> blobCommand = Jvm.command(blobJvmFlags(), Services.class.getName(), List.of("blob"));
        List<Integer> blobCpus = cores.take(options.blobCores());
        blob = new Member("blob", ports.getLast(), options.dir(), blobCommand, Map.of())
                .set("profile", options.blobProfile());
        String endpoint = credentials == null ? blob.url() : serveTls(blob, credentials, ports);
        List<String> nodeCommand =
                Jvm.nodeCommand(options.nodeBuild(), nodeJvmFlags(), Services.class.getName(), List.of("node"));
        for (int i = 0; i < options.nodes(); i++) {
            String name = "node-" + i;
            Member node = new Member(
                            name,
                            ports.get(i),
                            options.dir(),
                            nodeCommand,
                            usesOwnStore() ? storeVariables(name) : usersAwsVariables())
                    .pinTo(cores.take(options.nodeCores()))
                    .set("store", store())
                    .set("endpoint", endpoint);
            if (options.nodeBuild() == null && usesOwnStore()) {
                node.trustItsEndpoint();
            }
            if (credentials != null) {
                credentials.nodeSettings().forEach(node::set);
            }
            node.set("shards", Integer.toString(GROWN_SHARDS));
            options.nodeSettings().forEach(node::set);
            FILE_SETTINGS.forEach(key -> givenFile(key).ifPresent(file -> node.set(key, file.toString())));
            nodes.add(node);
        }
        spareCpus = cores.spare();
        if (!blobCpus.isEmpty()) {
            // A real store has cores without end. A burst's clients are waiting by the time that its uploads come.
            blob.pinTo(Stream.concat(blobCpus.stream(), spareCpus.stream()).toList());
        }
    }

    /** Absolute, since the nodes run in the cluster's directory. */
    private Optional<Path> givenFile(String key) {
        return Optional.ofNullable(options.nodeSettings().get(key))
                .map(file -> Path.of(file).toAbsolutePath());
    }

    /** Returns the blob service's second URL, which only nodes use. */
    private static String serveTls(Member blob, Credentials credentials, List<Integer> taken) {
        int port = Ports.free(taken.size() + 1).stream()
                .filter(free -> !taken.contains(free))
                .findFirst()
                .orElseThrow();
        blob.set("tls-listen", HOST + ":" + port)
                .set("tls-cert", credentials.certificate().toString())
                .set("tls-key", credentials.key().toString());
        return "https://" + HOST + ":" + port;
    }

    /** Starts every process, and returns once all nodes share the shards. A failed start leaves nothing running. */
    public LocalCluster start() {
        startStore();
        startNodes();
        return this;
    }

    /** The first half of {@link #start}, for a caller that fills or reads the bucket before any node sees it. */
    public void startStore() {
        orClose(() -> {
            lockDirectory();
            members().forEach(LocalCluster::requireFreePort);
            blob.start();
            await("the blob service to listen", List.of(blob), () -> listens(blob));
        });
    }

    public void startNodes() {
        startNodes(nodes);
    }

    /** Starts only these, and leaves the others to join when they are started. */
    public void startNodes(List<Member> first) {
        orClose(() -> {
            first.forEach(Member::start);
            awaitSettled(first);
        });
    }

    private void orClose(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Waits until every node sees all the others, and no shard is unserved or about to move. */
    public void awaitSettled() {
        awaitSettled(nodes);
    }

    private void awaitSettled(List<Member> among) {
        try (var transport = new HttpTransport(asANode())) {
            await(
                    "the nodes to share the shards",
                    Stream.concat(Stream.of(blob), among.stream()).toList(),
                    () -> among.stream().allMatch(node -> seesAllSettled(transport, node, among.size())));
        }
    }

    /** Whatever tokens and authorities the nodes were given, they accept each other's. */
    private HttpOptions asANode() {
        HttpOptions own = httpOptions();
        return own.withToken(givenFile("tokens-file")
                        .map(Tokens::read)
                        .map(Tokens::nodeToken)
                        .orElse(own.token()))
                .withCaFile(givenFile("tls-ca").orElse(own.caFile()));
    }

    public Path dir() {
        return options.dir();
    }

    /** Absent without TLS. */
    public Optional<Credentials> credentials() {
        return Optional.ofNullable(credentials);
    }

    /** The token and the certificate that a client needs, if any. */
    public HttpOptions httpOptions() {
        return credentials == null
                ? HttpOptions.defaults()
                : HttpOptions.defaults().withToken(credentials.token()).withCaFile(credentials.certificate());
    }

    /** The one that the nodes' settings name, or else {@link #STORE} and any further buckets. */
    public String store() {
        return options.nodeSettings().getOrDefault("store", ownStore());
    }

    private String ownStore() {
        return IntStream.range(0, options.buckets())
                .mapToObj(i -> i == 0 ? STORE : "s3://" + BUCKET + "-" + i + "/dev")
                .collect(Collectors.joining(","));
    }

    public boolean hasSpareCores() {
        return !spareCpus.isEmpty();
    }

    /** How many cores were dealt to no member, or all of them if that leaves none. */
    public int spareCores() {
        return spareCpus.isEmpty() ? Runtime.getRuntime().availableProcessors() : spareCpus.size();
    }

    public Member blob() {
        return blob;
    }

    public List<Member> nodes() {
        return List.copyOf(nodes);
    }

    public Member node(int index) {
        return nodes.get(index);
    }

    /** The blob service, then the nodes. */
    public List<Member> members() {
        return Stream.concat(Stream.of(blob), nodes.stream()).toList();
    }

    public List<String> urls() {
        return nodes.stream().map(Member::url).toList();
    }

    /** What goes before a command to keep it off the cores that the members are confined to, if any are left. */
    public List<String> pinToSpareCores() {
        return Cores.pinTo(spareCpus);
    }

    /** The variables with which commands and S3 clients find this cluster. */
    public Map<String, String> environment() {
        var variables = new TreeMap<>(usesOwnStore() ? storeVariables("client") : Map.of());
        variables.put("TIDEWATER_URL", String.join(",", urls()));
        variables.put("TIDEWATER_STORE", store());
        givenEndpoint()
                .filter(given -> !given.isEmpty())
                .ifPresent(given -> variables.put("TIDEWATER_ENDPOINT", given));
        if (credentials != null) {
            variables.put("TIDEWATER_TOKEN", credentials.token());
            variables.put("TIDEWATER_CA_FILE", credentials.certificate().toString());
        }
        return variables;
    }

    /** Stops the nodes, then the blob service. The directory stays. */
    @Override
    public synchronized void close() {
        nodes.stream().map(node -> node.stop(STOP_GRACE)).toList().forEach(CompletableFuture::join);
        blob.stop(STOP_GRACE).join();
        if (lock == null) {
            return;
        }
        try (FileChannel _ = lock) {
            for (Member member : members()) {
                Files.deleteIfExists(member.pidFile());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            lock = null;
        }
    }

    private List<String> heapLimit(int cores) {
        // Two fifths are left for buffers, code and stacks outside the heap.
        return cores > 0
                ? List.of("-XX:MaxRAM=" + cores * MEBIBYTES_A_CORE + "m", "-XX:MaxRAMPercentage=60")
                : List.of("-XX:MaxRAMPercentage=" + Math.clamp(60 / (options.nodes() + 1), 1, 25));
    }

    /** Its heap holds only an index and the bodies in flight, so more cores bring no more of it. */
    private List<String> blobJvmFlags() {
        var flags = new ArrayList<>(heapLimit(Math.min(options.blobCores(), 3)));
        if (options.blobCores() > 0) {
            // It is being measured against, and like a node must not stop to compile when a burst comes.
            flags.addAll(Jvm.nodeFlags());
            flags.add("-Xms2g");
        }
        return flags;
    }

    private List<String> nodeJvmFlags() {
        var flags = new ArrayList<>(heapLimit(options.nodeCores()));
        if (options.nodeCores() > 0) {
            // A heap that starts small is collected in the middle of a burst, again and again, before it has grown.
            flags.add("-Xms" + Math.min(options.nodeCores(), 4) * MEBIBYTES_A_CORE / 3 + "m");
        }
        credentials().map(Credentials::trustFlags).ifPresent(flags::addAll);
        flags.addAll(options.nodeJvmFlags());
        return flags;
    }

    private Optional<String> givenEndpoint() {
        return Optional.ofNullable(options.nodeSettings().get("endpoint"));
    }

    /** Unless the settings name both a store and its endpoint, the nodes use the blob service. */
    private boolean usesOwnStore() {
        return givenEndpoint().isEmpty() || !options.nodeSettings().containsKey("store");
    }

    /** Members inherit the other clouds' variables by themselves. */
    private static Map<String, String> usersAwsVariables() {
        var variables = new TreeMap<>(System.getenv());
        variables.keySet().removeIf(name -> !name.startsWith("AWS_"));
        return variables;
    }

    /** The blob service counts requests by access key id, and on loopback it checks no signature. */
    private Map<String, String> storeVariables(String accessKeyId) {
        var variables = new TreeMap<>(Map.of(
                "AWS_ENDPOINT_URL", blob.url(),
                "AWS_ACCESS_KEY_ID", accessKeyId,
                "AWS_SECRET_ACCESS_KEY", "unused",
                "AWS_REGION", "us-east-1",
                "AWS_EC2_METADATA_DISABLED", "true"));
        if (store().startsWith("gs://")) {
            variables.put("STORAGE_EMULATOR_HOST", blob.url());
            variables.put("GOOGLE_OAUTH_ACCESS_TOKEN", accessKeyId);
        }
        return variables;
    }

    /** Two blob services on one directory would each think that its conditional writes were atomic. */
    private synchronized void lockDirectory() {
        try {
            Files.createDirectories(dir());
            var file = FileChannel.open(dir().resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (file.tryLock() == null) {
                file.close();
                throw failure("another cluster is running in " + dir());
            }
            lock = file;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void requireFreePort(Member member) {
        if (!Ports.isFree(member.port())) {
            throw failure("port " + member.port() + ", which " + member.name() + " needs, is in use");
        }
    }

    /** Throws if a process has stopped, with the end of its log. */
    public void requireRunning() {
        requireRunning(members().stream().filter(Member::wasStarted).toList());
    }

    private static void requireRunning(List<Member> needed) {
        for (Member member : needed) {
            if (!member.isAlive()) {
                throw failure(member.name() + " has stopped. The end of " + member.log() + ":\n" + member.lastWords());
            }
        }
    }

    private void await(String what, List<Member> needed, BooleanSupplier condition) {
        long deadline = System.nanoTime() + START_LIMIT.toNanos();
        while (!condition.getAsBoolean()) {
            requireRunning(needed);
            if (System.nanoTime() - deadline > 0) {
                throw failure("gave up waiting for " + what + " after " + START_LIMIT.toSeconds()
                        + " s; see the logs in " + dir());
            }
            try {
                Thread.sleep(POLL);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw failure("interrupted while waiting for " + what);
            }
        }
    }

    private static boolean listens(Member member) {
        try (var socket = new Socket()) {
            socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), member.port()));
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private boolean seesAllSettled(Transport transport, Member node, int count) {
        return transport
                .send(node.url(), List.of(new Call.GetStatus()))
                .orTimeout(STATUS_LIMIT.toMillis(), TimeUnit.MILLISECONDS)
                .thenApply(replies -> replies.getFirst() instanceof Reply.Status status
                        && status.settled()
                        && status.nodes().size() == count)
                .exceptionally(_ -> false)
                .join();
    }

    private static TidewaterException failure(String message) {
        return new TidewaterException(ErrorCode.UNAVAILABLE, message);
    }
}
