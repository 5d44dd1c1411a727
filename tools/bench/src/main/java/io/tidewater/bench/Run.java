package io.tidewater.bench;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.bench.check.Audit;
import io.tidewater.bench.check.Findings;
import io.tidewater.bench.check.Ledger;
import io.tidewater.bench.check.Receipts;
import io.tidewater.bench.check.StoredObjects;
import io.tidewater.bench.history.Recording;
import io.tidewater.bench.history.RunClock;
import io.tidewater.bench.history.Sample;
import io.tidewater.bench.load.Access;
import io.tidewater.bench.load.FinalReader;
import io.tidewater.bench.load.Fleet;
import io.tidewater.bench.load.InFlight;
import io.tidewater.bench.load.Part;
import io.tidewater.bench.plan.Plan;
import io.tidewater.bench.plan.Table;
import io.tidewater.bench.report.Report;
import io.tidewater.bench.report.Reporter;
import io.tidewater.bench.rig.BackupDrill;
import io.tidewater.bench.rig.Monitor;
import io.tidewater.bench.rig.OwnRig;
import io.tidewater.bench.rig.Probe;
import io.tidewater.bench.rig.RemoteRig;
import io.tidewater.bench.rig.Rig;
import io.tidewater.bench.workload.Workload;
import io.tidewater.bench.workload.WorkloadFile;
import io.tidewater.client.Tidewater;
import io.tidewater.cluster.ClusterOptions;
import io.tidewater.cluster.LocalCluster;
import io.tidewater.cluster.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The steps of one run, and the processes and files that they leave to be cleared away. */
public final class Run implements AutoCloseable {
    /** The blob service must never be what limits a run. */
    private static final int BLOB_CORES = 6;

    private static final Duration SETUP_LIMIT = Duration.ofMinutes(10);

    /** For every load process to learn of time 0 and put its jobs to sleep until their first flush. */
    private static final Duration LEAD = Duration.ofMillis(500);

    private final WorkloadFile file;
    private final Workload workload;
    private final Plan plan;
    private final BenchOptions options;
    private final Narrator narrator;
    private final RunDirectory dir;
    private final Rig rig;
    private final StoredObjects objects;
    private final Receipts receipts;
    private final Fleet fleet = new Fleet();
    private final Findings findings = new Findings();
    private final Thread onInterrupt = new Thread(() -> clear(false));
    private final @Nullable BackupDrill drill;
    private long backupBeganMicros;
    private boolean succeeded;
    private boolean cleared;

    Run(WorkloadFile file, BenchOptions options, Consumer<String> narration) throws IOException {
        this.file = file;
        this.workload = file.workload();
        this.plan = new Plan(workload);
        this.options = options;
        this.narrator = new Narrator(plan, narration);
        this.dir = RunDirectory.create(options.keep());
        this.rig = options.url() == null
                ? new OwnRig(plan, clusterOptions(), options.deployment().zones(), narrator::at)
                : new RemoteRig(workload, options.url(), options.token(), options.caFile(), options.stores());
        this.drill = options.backupAt() != null && rig instanceof OwnRig own ? own.backupDrill(narrator::say) : null;
        this.objects = new StoredObjects(rig::openStore);
        this.receipts = new Receipts(objects);
        Runtime.getRuntime().addShutdownHook(onInterrupt);
    }

    private ClusterOptions clusterOptions() {
        var settings = new HashMap<>(options.nodeSettings());
        settings.putIfAbsent("workers", Integer.toString(workload.workers()));
        return ClusterOptions.in(dir.path())
                .withNodes(workload.nodes())
                .withPort(options.port())
                .withBlobProfile(workload.blobProfile())
                .withNodeSettings(settings)
                .withNodeJvmFlags(options.nodeJvmFlags())
                .withTls(options.deployment().tls())
                .withBuckets(options.deployment().buckets())
                .withNodeBuild(options.nodeBuild())
                .withCores(options.nodeCores(), options.nodeCores() == 0 ? 0 : BLOB_CORES);
    }

    public Plan plan() {
        return plan;
    }

    public Rig rig() {
        return rig;
    }

    public Fleet fleet() {
        return fleet;
    }

    public Findings findings() {
        return findings;
    }

    /** Returns once the cluster answers. */
    public void connect() {
        narrator.connecting(options);
        rig.start();
    }

    /** @param start time 0; absent for as soon as the load is ready */
    Recording offer(Part part, @Nullable Instant start) throws IOException, InterruptedException {
        return offer(part, start, _ -> {});
    }

    /** The same, and tells {@code beginning} of time 0 just before it comes. */
    public Recording offer(Part part, @Nullable Instant start, Consumer<RunClock> beginning)
            throws IOException, InterruptedException {
        String namespace = options.url() == null
                ? OwnRig.NAMESPACE
                : "bench_" + Objects.requireNonNullElseGet(start, Instant::now).toEpochMilli();
        narrator.preparing(namespace);
        prepare(accessTo(namespace), part, start);
        RunClock clock = start == null ? RunClock.startingIn(LEAD) : RunClock.startingAt(start);
        fleet.start(clock);
        rig.startFaults(clock);
        beginning.accept(clock);
        if (drill != null) {
            drill.start(clock, Objects.requireNonNull(options.backupAt()));
        }
        narrator.offering(fleet.pids().size());
        List<Sample> samples;
        try (var probe = new Probe(rig.httpOptions())) {
            samples = new Monitor(rig, probe, fleet.pids()).watch(clock, fleet::isRunning, sample -> {
                narrator.sampled(sample);
                fleet.newReceipts().forEach(receipts::watch);
            });
        }
        if (drill != null) {
            // Before the store is made quick for the checks, so that the times of both mean something.
            backupBeganMicros = drill.restore();
        }
        var recording = new Recording(
                file.json(), namespace, part.index(), part.count(), fleet.histories(), samples, rig.settle(findings));
        succeeded = options.share() != null;
        return recording;
    }

    /** Returns once the load processes are warm, every table exists and every stream is open. */
    private void prepare(Access access, Part part, @Nullable Instant start) throws IOException, InterruptedException {
        var throwaway = ClusterOptions.in(dir.path().resolve("rehearsal"))
                .withNodes(1)
                .withTls(rig.urls().getFirst().startsWith("https:"));
        try (LocalCluster stage = options.rehearsed() ? new LocalCluster(throwaway).start() : null) {
            Access rehearsal =
                    stage == null ? null : Access.of(stage.urls(), Map.of(), "rehearsal", stage.httpOptions());
            fleet.launch(plan, file.json(), access, rehearsal, part, dir.path(), rig.loadPrefix(), rig.loadCores());
            Runnable running = () -> {
                rig.requireRunning();
                if (stage != null) {
                    stage.requireRunning();
                }
            };
            if (!fleet.awaitReady(start == null ? Instant.now().plus(SETUP_LIMIT) : start.minus(LEAD), running)) {
                String limit = start == null ? "after " + SETUP_LIMIT.toMinutes() + " minutes" : "by the start time";
                throw new TidewaterException(ErrorCode.UNAVAILABLE, "the tables and streams were not ready " + limit);
            }
            if (stage != null) {
                stage.members().forEach(Member::kill);
            }
        }
    }

    private Access accessTo(String namespace) {
        return Access.of(rig.urls(), rig.shortcuts(), namespace, rig.httpOptions())
                .inZones(options.deployment().zones());
    }

    public Report check(List<Recording> recordings) throws IOException {
        Access access = accessTo(recordings.getFirst().namespace());
        var ledger = new Ledger(plan, recordings, options.clockSkew());
        var audit = new Audit(plan, recordings, ledger, findings, options.checked());
        var reporter = CompletableFuture.supplyAsync(() -> new Reporter(plan, recordings, ledger));
        audit.checkHistories();

        narrator.say("Reading every receipt's snapshot with Iceberg");
        Instant began = Instant.now();
        Audit.Coverage snapshots = audit.checkReceipts(receipts);
        double receiptsS = secondsSince(began);

        narrator.say("Reading every table in full");
        began = Instant.now();
        int tablesRead;
        try (var reader = new FinalReader(plan, access)) {
            tablesRead = audit.checkTables(reader::read, FinalReader.AT_ONCE_A_NODE * workload.nodes());
            if (!plan.inputs().isEmpty()) {
                narrator.say("Comparing every job's output with its input");
                audit.checkOutputs(receipts, reader::outputOf, FinalReader.AT_ONCE_A_NODE * workload.nodes());
            }
        }
        var checks =
                new Report.Checks(snapshots.checked(), snapshots.expired(), receiptsS, tablesRead, secondsSince(began));

        if (drill != null) {
            drill.serveRestored();
            narrator.say("Reading every restored table in full");
            try (var reader = new FinalReader(plan, access)) {
                audit.checkRestored(
                        reader::read,
                        reader::streamsOf,
                        backupBeganMicros,
                        FinalReader.AT_ONCE_A_NODE * workload.nodes());
            }
        }
        Report report = reporter.join().report(findings, checks, settings(recordings.size()));
        if (options.report() != null) {
            Files.writeString(options.report(), report.json() + "\n");
        }
        succeeded = report.passed();
        if (options.url() != null && succeeded && !dir.kept()) {
            dropTables(access);
        }
        return report;
    }

    private void dropTables(Access access) {
        narrator.say("Dropping the tables");
        try (Tidewater client = access.connect()) {
            InFlight.map(
                    Stream.concat(plan.tables().stream(), plan.inputs().stream().map(Table::output))
                            .filter(table -> options.checked().has(table.number()))
                            .toList(),
                    1000,
                    table -> client.async().tables().drop(table.in(access.namespace())));
        }
    }

    private static double secondsSince(Instant began) {
        return Duration.between(began, Instant.now()).toMillis() / 1e3;
    }

    /** How the run was set up, with every node setting that is not the default. */
    private Map<String, String> settings(int parts) {
        var settings = new TreeMap<String, String>();
        settings.put("machine_cores", Integer.toString(Runtime.getRuntime().availableProcessors()));
        if (options.url() != null) {
            settings.put("url", options.url());
        } else {
            ClusterOptions cluster = clusterOptions();
            settings.put("nodes", Integer.toString(cluster.nodes()));
            settings.put("node_cores", Integer.toString(cluster.nodeCores()));
            settings.put("blob", cluster.blobProfile());
            settings.put("buckets", Integer.toString(cluster.buckets()));
            cluster.nodeSettings().forEach((key, value) -> settings.put("node." + key, value));
        }
        settings.put("tls", Boolean.toString(rig.urls().getFirst().startsWith("https:")));
        if (options.deployment().partitionBy() != null) {
            settings.put("partition_by", String.join(", ", options.deployment().partitionBy()));
        }
        if (options.nodeBuild() != null) {
            settings.put("node_build", options.nodeBuild().toString());
        }
        if (!options.nodeJvmFlags().isEmpty()) {
            settings.put("node_jvm_flags", String.join(" ", options.nodeJvmFlags()));
        }
        if (options.checked().count() > 1) {
            settings.put("checked", options.checked().toString());
        }
        if (options.backupAt() != null) {
            settings.put("backup_at_ms", Long.toString(options.backupAt().toMillis()));
        }
        if (parts > 1) {
            settings.put("parts", Integer.toString(parts));
            settings.put("clock_skew_ms", Long.toString(options.clockSkew().toMillis()));
        }
        return settings;
    }

    @Override
    public void close() {
        clear(!succeeded);
        try {
            Runtime.getRuntime().removeShutdownHook(onInterrupt);
        } catch (IllegalStateException _) {
            // The process is already on its way out.
        }
    }

    private synchronized void clear(boolean saveLogs) {
        if (cleared) {
            return;
        }
        cleared = true;
        fleet.close();
        if (drill != null) {
            drill.close();
        }
        receipts.close();
        objects.close();
        rig.close();
        if (dir.clear(saveLogs)) {
            narrator.say("The logs are in " + dir.path());
        }
    }
}
