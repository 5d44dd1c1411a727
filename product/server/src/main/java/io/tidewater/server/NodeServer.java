package io.tidewater.server;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.ExecutorScheduler;
import io.tidewater.api.time.ThreadScheduler;
import io.tidewater.client.http.HttpOptions;
import io.tidewater.client.http.HttpTransport;
import io.tidewater.core.connection.PeerLinks;
import io.tidewater.core.connection.Sessions;
import io.tidewater.core.control.buckets.ClusterBuckets;
import io.tidewater.core.control.buckets.Endpoints;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.memory.Budget;
import io.tidewater.core.memory.MemoryUse;
import io.tidewater.core.memory.NodeMemory;
import io.tidewater.core.node.Node;
import io.tidewater.core.pack.GenerationReader;
import io.tidewater.core.pack.ReadBuffers;
import io.tidewater.core.port.WrittenPositions;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Timing;
import io.tidewater.core.runtime.UsageMeter;
import io.tidewater.formats.RowFormats;
import io.tidewater.lake.IcebergLake;
import io.tidewater.server.cache.DiskPackCache;
import io.tidewater.server.cache.DiskWrittenPositions;
import io.tidewater.server.cache.KeyDisk;
import io.tidewater.server.calls.CallsApi;
import io.tidewater.server.calls.ConnectApi;
import io.tidewater.server.calls.Gateway;
import io.tidewater.server.calls.ReplyMemory;
import io.tidewater.server.catalog.CatalogApi;
import io.tidewater.server.console.Console;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Connections;
import io.tidewater.server.http.Dispatch;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.http.HttpListener;
import io.tidewater.server.metrics.Health;
import io.tidewater.server.metrics.Metrics;
import io.tidewater.server.metrics.MonitoringApi;
import io.tidewater.server.metrics.TableMetrics;
import io.tidewater.server.metrics.UsageApi;
import io.tidewater.server.scan.ScanApi;
import io.tidewater.server.settings.Options;
import io.tidewater.server.settings.ServerSettings;
import io.tidewater.server.tables.CheckpointsApi;
import io.tidewater.server.tables.ClientLogic;
import io.tidewater.server.tables.DeleteApi;
import io.tidewater.server.tables.JobsApi;
import io.tidewater.server.tables.MetadataFiles;
import io.tidewater.server.tables.NamespacesApi;
import io.tidewater.server.tables.PinnedVersions;
import io.tidewater.server.tables.RowsApi;
import io.tidewater.server.tables.StreamsApi;
import io.tidewater.server.tables.TablesApi;
import io.tidewater.server.tables.TransactionsApi;
import io.tidewater.server.threads.KernelTimes;
import io.tidewater.server.threads.NodeThreads;
import io.tidewater.store.Bucket;
import io.tidewater.store.MemoryBucket;
import io.tidewater.store.RetryingStore;
import io.tidewater.store.cloud.CloudStore;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node. Everything that it is made of is wired together here. */
public final class NodeServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);

    /** What has been opened, newest first, which is the order to close it in. */
    private final Deque<AutoCloseable> opened;

    private final String address;
    private final Path directory;
    private final IcebergLake lake;
    private final Node node;
    private final List<Endpoint> endpoints = new ArrayList<>();

    /**
     * Blocks until the node listens and has joined its cluster. {@code /readyz} tells when the shards are served. A
     * failed start throws a {@link TidewaterException} that says why, and leaves nothing open.
     */
    public static NodeServer start(ServerSettings settings) {
        NativeLibraries.findRoom(settings.find(Options.DIR).orElseGet(NodeServer::defaultDirectories));
        NodeMemory memory = settings.memory();
        ConnectApi.keepBindingsIn(memory.pool(MemoryUse.BINDINGS));
        ReplyMemory.drawFrom(memory.pool(MemoryUse.REPLIES));
        MetadataFiles.drawFrom(memory.pool(MemoryUse.METADATA_WORK));
        var phases = new StartPhases();
        NodeServer server = open(opened -> {
            var exposure = new Exposure(settings);
            Storage storage = openStore(settings, opened);
            phases.ended("testing the store");
            String address = exposure.address(exposure.socket().getPort());
            var warmUp = new WarmUp(directoryOf(settings, address).resolve("warm-up"), exposure.tls() != null);
            var timing = new Timing(settings.protocol().failureTimeout());
            boolean newcomer = warmUp.beforeJoining(
                    address,
                    new ShardOwners(
                            () -> ShardOwners.read(storage.bucket(), timing.failureTimeout()),
                            timing,
                            System::nanoTime));
            phases.ended("warming up");
            var started = new NodeServer(settings, memory, exposure, storage, opened, newcomer, phases);
            started.own(warmUp).whileServing(started.node, () -> {
                started.lake.prepareForBursts();
                ReadBuffers.prepareForBursts();
            });
            return started;
        });
        LOG.info(
                "Listening at {}, on the store {}, {}", server.address, settings.get(Options.STORE), phases.describe());
        return server;
    }

    private static Storage openStore(ServerSettings settings, Deque<AutoCloseable> opened) {
        CloudStore cloud = CloudStore.open(
                settings.get(Options.STORE), settings.find(Options.ENDPOINT).orElse(null));
        opened.push(cloud);
        OutsideReaders readers = OutsideReaders.of(cloud, settings);
        Bucket buckets = new ClusterBuckets(cloud.stripes(), cloud::beside)
                .openOrCreate(settings.protocol().firstShards());
        var endpoints = new Endpoints(cloud.stripes(), cloud::endpoint);
        endpoints.admit(settings.find(Options.BUCKET_MOVED).orElse(""));
        opened.push(endpoints.answerCalls());
        cloud.keepWarm();
        return new Storage(buckets, cloud.scheduler(NodeThreads::halt), endpoints.name(), readers);
    }

    /** A node of a {@link ScratchCluster}. */
    static NodeServer startInMemory(ServerSettings settings, MemoryBucket bucket) {
        return open(opened -> new NodeServer(
                settings,
                settings.memory(),
                new Exposure(settings),
                new Storage(bucket, new ThreadScheduler("store", NodeThreads::halt), "memory", OutsideReaders.NONE),
                opened,
                false,
                new StartPhases()));
    }

    /** The buckets, the thread that owns their retries and hedges, and how outside readers reach them. */
    private record Storage(
            Bucket bucket, ExecutorScheduler scheduler, String nameOfEndpoints, OutsideReaders readers) {}

    private static NodeServer open(Function<Deque<AutoCloseable>, NodeServer> opening) {
        var opened = new ArrayDeque<AutoCloseable>();
        try {
            return opening.apply(opened);
        } catch (RuntimeException | Error e) {
            // Such as a native library that cannot be unpacked. The port's threads would keep the process alive.
            closeAll(opened);
            throw TidewaterException.from(e);
        }
    }

    /** @param newcomer whether the node joins a busy cluster, and so is ready only once it carries its share */
    private NodeServer(
            ServerSettings settings,
            NodeMemory memory,
            Exposure exposure,
            Storage storage,
            Deque<AutoCloseable> opened,
            boolean newcomer,
            StartPhases phases) {
        this.opened = opened;
        var storeThread = own(storage.scheduler());
        var threads = own(new NodeThreads(settings.get(Options.SCANS)));
        if (storage.bucket() instanceof MemoryBucket) {
            threads.loop().execute(ScratchLog::muteThisThread);
        }
        var connections = new Connections(settings.find(Options.CONNECTIONS).orElseGet(Connections::affordable));
        var listener = own(new HttpListener(
                exposure.socket(), exposure.tls(), threads.eventLoops(), connections, CatalogApi.DIALECT));
        address = exposure.address(listener.port());
        listener.requireCertifiedFor(address);
        own(exposure.keepCurrent(address, listener, connections));
        Supplier<HttpOptions> towardsPeers = () -> exposure.towardsPeers(address);
        directory = directoryOf(settings, address);
        WrittenPositions writtenPositions = storage.bucket()
                .buckets()
                .clusterId()
                .<WrittenPositions>map(id ->
                        own(new DiskWrittenPositions(directory.resolve("landmarks"), id, storage.nameOfEndpoints())))
                .orElse(WrittenPositions.NONE);
        var cache = own(openCache(settings, directory));
        // No thread of the node's may wait for the disk.
        var _ = writtenPositions.recalled();
        var peers = new PeerLinks(own(new HttpTransport(towardsPeers)), own(new HttpTransport(towardsPeers)));
        var store = new RetryingStore(storage.bucket(), storeThread, address);
        lake = new IcebergLake(
                store,
                threads.commits(),
                threads.maintenance(),
                threads.removals(),
                threads.decoding(),
                settings.get(Options.METADATA_MEMORY),
                settings.get(Options.HISTORY));
        lake.holdRecentFiles(settings.get(Options.METADATA_MEMORY));
        lake.compressVersionsOn(threads.afterBurst());
        var env = new Environment(
                        threads.loop(),
                        threads.background(),
                        threads.chores(),
                        listener.afterHandshakes(threads.workers()),
                        Runtime.getRuntime().availableProcessors(),
                        store,
                        peers,
                        lake,
                        cache,
                        RowFormats::decode)
                .with(writtenPositions);
        lake.followLevel(env.level()::current);
        lake.primaryKeys().leaseFrom(memory.pool(MemoryUse.KEYS));
        lake.primaryKeys().countCachesIn(memory.pool(MemoryUse.KEY_CACHES));
        lake.primaryKeys()
                .spillTo(own(new KeyDisk(directory.resolve("keys"), () -> settings.get(Options.CACHE_SIZE) / 4)));
        node = new Node(address, settings.protocol(), memory, env);
        UsageMeter usage = node.counters().usage();
        store.meterWith((key, isWrite) -> usage.requested(TableFolders.stemOf(key), isWrite));
        phases.ended("wiring");
        node.start(!newcomer).join();
        phases.ended("joining");
        node.keepUsage();

        var budget = new Budget(settings.get(Options.REQUEST_MEMORY), settings.get(Options.WAITING_REQUESTS));
        var port = new Sessions.Port(
                address, node.routes(), budget, Budget.forPeers(), threads.bulk(), Sessions.ALLOWANCE_BYTES);
        budget.drawFrom(memory.pool(MemoryUse.REQUESTS));
        port.peers().drawFrom(memory.pool(MemoryUse.PEER_CALLS));
        port.allowances().drawFrom(memory.pool(MemoryUse.ALLOWANCES));
        port.relayed().drawFrom(memory.pool(MemoryUse.RELAYED));
        var metrics = new Metrics(address);
        metrics.watch(memory);
        metrics.watch(node.counters());
        metrics.watch(store::counts);
        metrics.watch(cache);
        metrics.watch(connections, budget);

        var gateway = new Gateway(node, metrics.latencies(), threads.decoding());
        var client = new ClientLogic(gateway, threads.loop());
        var generations = new GenerationReader(store, cache, lake.blocks(), threads.bulk());
        var connect = new ConnectApi(
                gateway::serviceFor,
                port,
                loop -> node.relaying()
                        .on(
                                loop,
                                HttpTransport.lanesOn(loop, listener.channels(), towardsPeers),
                                settings.protocol().gather()));
        endpoints.add(connect.inZone(settings.protocol().zone()).endpoint());
        metrics.watchCrossings(connect.jobsOfOtherZones()::bytes, connect.peersOfOtherZones()::bytes);
        listener.paceBy(connect::unansweredCalls, settings.protocol().gather());
        endpoints.add(new CallsApi(gateway, threads.bulk()).endpoint());
        var scans = new ScanApi(
                client,
                new PinnedVersions(client, store, lake),
                lake,
                generations,
                storage.readers().urls(),
                memory.pool(MemoryUse.SCANS),
                threads.scans(),
                usage);
        gateway.answerScansWith(scans::answer);
        metrics.watch(scans.counts());
        endpoints.add(scans.endpoint());
        endpoints.addAll(new TablesApi(client).endpoints());
        endpoints.addAll(new StreamsApi(client, threads.bulk()).endpoints());
        var posts = new RowsApi(client, threads.bulk(), memory.pool(MemoryUse.DECODING), store);
        endpoints.add(posts.endpoint());
        endpoints.add(new DeleteApi(client, scans::count).endpoint());
        endpoints.addAll(new JobsApi(client).endpoints());
        endpoints.addAll(new TransactionsApi(client, threads.bulk()).endpoints());
        endpoints.addAll(new CheckpointsApi(client).endpoints());
        endpoints.addAll(new NamespacesApi(client).endpoints());
        endpoints.addAll(new CatalogApi(
                        client,
                        lake,
                        store,
                        storage.readers().settings(),
                        storage.readers().signer(),
                        storage.readers().keys())
                .endpoints());
        endpoints.addAll(new MonitoringApi(
                        new Health(
                                address,
                                node::hasMetPeers,
                                node::hadItsShare,
                                node::isCatchingUp,
                                newcomer,
                                System::nanoTime),
                        gateway::status,
                        metrics,
                        new TableMetrics(node),
                        storeThread)
                .endpoints());
        endpoints.addAll(new UsageApi(gateway::usage).endpoints());
        endpoints.addAll(Console.endpoints());
        endpoints.add(openApi());
        var dispatch = new Dispatch(
                endpoints,
                exposure.gate(address)
                        .onlyForRun(node.run(), () -> node.routes().current().runs()),
                budget,
                posts.dates()::arrival);
        listener.servePeers(dispatch);
        // Thousands of jobs may be waiting, and their handshakes would leave the replays no processor time.
        node.recovered().join();
        phases.ended("replaying");
        listener.queues().forEach(node::watchForLag);
        node.watchProcessors(KernelTimes::read);
        listener.serve(dispatch);

        // The port closes before what its last requests need, and after the drain, during which it still redirects.
        opened.remove(listener);
        own(listener);
        own((AutoCloseable) connections::sendClientsAway);
        Duration drainTimeout = settings.get(Options.DRAIN_TIMEOUT);
        own((AutoCloseable) () -> drain(node, drainTimeout));
        if (exposure.sendsTokensInClear()) {
            LOG.warn("Tokens and rows cross the network unencrypted: set tls-cert and tls-key");
        }
    }

    /** The base URL at which clients and peers reach this node. */
    public String address() {
        return address;
    }

    /** See {@link Node#ousted}. */
    public CompletableFuture<String> ousted() {
        return node.ousted();
    }

    List<Endpoint> endpoints() {
        return List.copyOf(endpoints);
    }

    /** Hands the node's shards over, and stops it. Safe to call again, and from a shutdown hook. */
    @Override
    public synchronized void close() {
        closeAll(opened);
    }

    private <T extends AutoCloseable> T own(T resource) {
        opened.push(resource);
        return resource;
    }

    private static void closeAll(Deque<AutoCloseable> opened) {
        while (!opened.isEmpty()) {
            try {
                opened.pop().close();
            } catch (Exception e) {
                LOG.warn("A part of the node did not stop cleanly", e);
            }
        }
    }

    private static void drain(Node node, Duration timeout) {
        try {
            node.drain().orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS).join();
        } catch (CompletionException e) {
            LOG.warn(
                    "Stopping with shards not handed over, which other nodes will take: {}",
                    String.valueOf(e.getCause()));
        }
    }

    private static Path directoryOf(ServerSettings settings, String address) {
        String name = URI.create(address).getAuthority().replaceAll("[^\\w.]+", "-");
        return settings.find(Options.DIR).orElseGet(() -> defaultDirectories().resolve(name));
    }

    private static Path defaultDirectories() {
        return Path.of(System.getProperty("user.home"), ".cache", "tidewater");
    }

    private static DiskPackCache openCache(ServerSettings settings, Path directory) {
        try {
            return new DiskPackCache(directory.resolve("packs"), () -> settings.get(Options.CACHE_SIZE));
        } catch (IOException e) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE, "cannot keep a cache in " + directory + " (" + e + "): set --dir", e);
        }
    }

    private static Endpoint openApi() {
        Answer file = Answer.resource(NodeServer.class, "openapi.yaml", "application/yaml");
        return Endpoint.of("GET", "/v1/openapi.yaml", exchange -> exchange.answer(file))
                .withoutToken();
    }
}
