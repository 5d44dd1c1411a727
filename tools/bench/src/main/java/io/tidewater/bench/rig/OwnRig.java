package io.tidewater.bench.rig;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.Route;
import io.tidewater.bench.check.Findings;
import io.tidewater.bench.history.FaultEvent;
import io.tidewater.bench.history.RunClock;
import io.tidewater.bench.history.Sample;
import io.tidewater.bench.history.Sample.StoreRequests;
import io.tidewater.bench.load.Access;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.plan.Strike;
import io.tidewater.bench.workload.Fault;
import io.tidewater.blob.BlobAdmin;
import io.tidewater.blob.BlobStats;
import io.tidewater.blob.Ports;
import io.tidewater.blob.Profile;
import io.tidewater.client.http.HttpOptions;
import io.tidewater.cluster.ClusterOptions;
import io.tidewater.cluster.Credentials;
import io.tidewater.cluster.LocalCluster;
import io.tidewater.cluster.Member;
import io.tidewater.store.cloud.CloudStore;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;

/** A cluster that the bench starts for one run, and so can harm and measure. */
public final class OwnRig implements Rig {
    public static final String NAMESPACE = "bench";

    private final Plan plan;
    private final LocalCluster cluster;
    private final BlobAdmin blob;
    private final Probe probe;
    private final List<Victim> nodes = new ArrayList<>();
    private final List<PeerProxy> proxies = new ArrayList<>();
    private final List<ProcessMeter> nodeMeters = new ArrayList<>();
    private final ProcessMeter blobMeter = new ProcessMeter();
    private final StoreLinks links = new StoreLinks();
    private final List<Member> founders;
    private final Pages pages;
    private final TrafficMeter traffic;
    private final int buckets;
    private final int machineCores = Runtime.getRuntime().availableProcessors();
    private final int blobCores;
    private final Faults faults;

    /** Starts nothing yet. */
    public OwnRig(Plan plan, ClusterOptions options, int zones, BiConsumer<Long, String> narration) {
        this.plan = plan;
        this.cluster = new LocalCluster(options);
        cluster.blob().set("sync", "false");
        this.blobCores = options.blobCores() == 0 ? machineCores : Math.min(machineCores, options.blobCores());
        this.probe = new Probe(cluster.httpOptions());
        this.blob = new BlobAdmin(URI.create(cluster.blob().url()), null);
        boolean proxied = plan.workload().faults().stream().anyMatch(fault -> fault.kind() == Fault.Kind.CUT_PEERS);
        var proxyPorts = new ArrayList<>(proxied ? Ports.free(2 * options.nodes() + 1) : List.<Integer>of());
        cluster.members().forEach(member -> proxyPorts.remove(Integer.valueOf(member.port())));
        Optional<SSLContext> tls = cluster.credentials().map(Credentials::context);
        var cuts = new Cuts();
        for (Member node : cluster.nodes()) {
            Optional<PeerProxy> proxy = proxied
                    ? Optional.of(new PeerProxy(proxyPorts.removeLast(), node.port(), cuts, tls))
                    : Optional.empty();
            proxy.ifPresent(proxies::add);
            proxy.ifPresent(front -> node.set("advertise", front.address()));
            if (zones > 0) {
                node.set("zone", Access.zoneOf(nodes.size(), zones));
            }
            nodes.add(new Victim(node, blob, cuts, proxy));
            nodeMeters.add(new ProcessMeter());
        }
        Strike.all(plan.workload()).stream()
                .filter(strike -> strike.fault().kind() == Fault.Kind.JOIN)
                .flatMap(strike -> strike.nodes(plan.workload(), this::ownerOf).stream())
                .forEach(node -> nodes.get(node).stayAway());
        this.founders = nodes.stream()
                .filter(node -> !node.isSuffering())
                .map(Victim::member)
                .toList();
        this.buckets = options.buckets();
        this.pages = new Pages(cluster);
        this.traffic = new TrafficMeter(zones > 0 ? cluster.nodes() : List.of(), pages);
        this.faults = new Faults(
                plan.workload(),
                nodes,
                new Faults.Store(cluster.blob(), blob, links),
                pages::isReady,
                this::ownerOf,
                narration);
    }

    public LocalCluster cluster() {
        return cluster;
    }

    public StoreLinks links() {
        return links;
    }

    public Pages pages() {
        return pages;
    }

    @Override
    public void start() {
        proxies.forEach(PeerProxy::listen);
        IntStream.range(0, nodes.size())
                .forEach(node ->
                        links.interpose(node, cluster.node(node), buckets, bucket -> mayBeImpaired(node, bucket)));
        cluster.startStore();
        cluster.startNodes(founders);
    }

    private boolean mayBeImpaired(int node, int bucket) {
        return plan.workload().faults().stream()
                .anyMatch(fault -> fault.details() instanceof Fault.Details.Link link
                        && link.leadsTo(bucket)
                        && !(fault.target() instanceof Fault.Target.Indexes(List<Integer> named)
                                && !named.contains(node)));
    }

    @Override
    public void requireRunning() {
        cluster.requireRunning();
    }

    @Override
    public List<String> urls() {
        return founders.stream().map(Member::url).toList();
    }

    @Override
    public HttpOptions httpOptions() {
        return cluster.httpOptions();
    }

    /** Clients go round the proxies, which would otherwise need two descriptors for each of their connections. */
    @Override
    public Map<String, String> shortcuts() {
        return proxies.isEmpty()
                ? Map.of()
                : cluster.nodes().stream().collect(Collectors.toMap(Member::address, Member::url));
    }

    @Override
    public List<String> loadPrefix() {
        return cluster.pinToSpareCores();
    }

    @Override
    public int loadCores() {
        return cluster.spareCores();
    }

    public OptionalLong blobPid() {
        return cluster.blob().pid();
    }

    @Override
    public Saturation watchBlobCores(List<Long> loadPids) {
        var pids = new ArrayList<Long>();
        blobPid().ifPresent(pids::add);
        if (!cluster.hasSpareCores()) {
            return new Saturation(pids, blobCores);
        }
        pids.addAll(loadPids);
        return new Saturation(pids, Math.min(machineCores, blobCores + loadCores()));
    }

    @Override
    public void startFaults(RunClock clock) {
        faults.start(clock);
    }

    private int ownerOf(String group) {
        long home = HashSpace.positionOf(plan.tablesOf(group).getFirst().in(NAMESPACE), 0);
        List<String> healthy = nodes.stream()
                .filter(node -> !node.isSuffering())
                .map(node -> node.member().url())
                .toList();
        List<String> addresses = cluster.nodes().stream().map(Member::address).toList();
        return probe.status(healthy).stream()
                .flatMap(status -> status.routes().stream())
                .filter(route -> route.contains(home))
                .map(Route::address)
                .filter(Objects::nonNull)
                .mapToInt(addresses::indexOf)
                .filter(node -> node >= 0)
                .findFirst()
                .orElse(0);
    }

    @Override
    public List<FaultEvent> settle(Findings findings) {
        List<FaultEvent> events = faults.finish();
        blob.setProfile(Profile.NONE);
        for (Victim node : nodes) {
            if (node.diedByItself()) {
                Member member = node.member();
                findings.add(Findings.Kind.FAILURE, 1, member.name() + " stopped by itself: see " + member.log());
                member.start();
            }
        }
        return events;
    }

    @Override
    public Sample.Usage usage(double loadCpuSeconds) {
        List<Member> members = cluster.nodes();
        for (int node = 0; node < members.size(); node++) {
            members.get(node).pid().ifPresent(nodeMeters.get(node)::read);
        }
        cluster.blob().pid().ifPresent(blobMeter::read);
        BlobStats stats = blob.stats();
        return new Sample.Usage(
                nodeMeters.stream().map(ProcessMeter::cpuSeconds).toList(),
                members.stream()
                        .map(node -> ProcessMeter.residentMb(node.pid()))
                        .toList(),
                members.stream()
                        .mapToLong(node -> ProcessMeter.peakResidentMb(node.pid()))
                        .max()
                        .orElse(0),
                blobMeter.cpuSeconds(),
                loadCpuSeconds,
                members.stream()
                        .map(node -> stats.requests().get(node.name()))
                        .filter(Objects::nonNull)
                        .map(made -> new StoreRequests(
                                made.put(), made.get() + made.head(), made.list(), made.delete(), made.throttled()))
                        .reduce(StoreRequests.NONE, StoreRequests::plus),
                stats.lateAnswers(),
                stats.objects(),
                stats.bytes(),
                traffic.total());
    }

    public BackupDrill backupDrill(Consumer<String> narration) {
        return new BackupDrill(cluster, narration);
    }

    @Override
    public CloudStore openStore(String bucket) {
        return CloudStore.open(bucket, cluster.blob().url(), "bench", "unused");
    }

    /** Kills the nodes, since there is nobody left to hand shards to. */
    @Override
    public void close() {
        try {
            faults.finish();
        } finally {
            cluster.nodes().forEach(Member::kill);
            cluster.close();
            proxies.forEach(PeerProxy::close);
            links.close();
            traffic.close();
            pages.close();
            probe.close();
        }
    }
}
