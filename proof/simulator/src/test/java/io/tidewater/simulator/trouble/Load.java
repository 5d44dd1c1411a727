package io.tidewater.simulator.trouble;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.checkpoint.CheckpointListener;
import io.tidewater.client.checkpoint.Checkpoints;
import io.tidewater.client.stream.StreamOptions;
import io.tidewater.client.stream.StreamWriter;
import io.tidewater.client.stream.Streams;
import io.tidewater.client.table.Tables;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.cluster.Ending;
import io.tidewater.simulator.lake.Rows;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.Network;
import io.tidewater.simulator.world.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Jobs that use the real client library. A batch falls due on time however late the last one is, and waits count from then. */
final class Load {
    /** A node's rows take about 100 MB of heap. Smaller batches let hundreds of nodes fit, but fill no budget. */
    static final int BATCH_BYTES = Integer.getInteger("batchBytes", 3000);

    /** Each stream of the normal load sends a batch a second. */
    static final int STREAMS_PER_NODE = 100;

    private static final int STREAMS_PER_JOB = 5;
    private static final int TABLES_PER_NODE = 8;
    private static final int SURGE_STREAMS_PER_NODE = 8;
    private static final int SURGE_TABLES_PER_NODE = 4;
    private static final int BEHIND_SECONDS = 3;

    /** For each stream of {@link #saturate}: enough to keep every core busy, and too little to fill a node's budgets. */
    private static final int SATURATING_BATCHES = 24;

    private final Cluster cluster;
    private final World world;
    private final Ending ending;
    private final Figures figures;
    private final int nodes;
    private final List<Client> clients = new ArrayList<>();
    private final List<Stream> streams = new ArrayList<>();
    private final List<TableName> tables;
    private final List<Stream> steady;
    private final List<Stream> surging;
    private boolean stopped;

    Load(Cluster cluster, Figures figures) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.ending = new Ending(cluster);
        this.figures = figures;
        this.nodes = cluster.machines().size();
        tables = createTables("events", TABLES_PER_NODE * nodes);
        steady = openStreams(tables, STREAMS_PER_NODE * nodes);
        List<TableName> ofSurge = createTables("surge", SURGE_TABLES_PER_NODE * nodes);
        surging = openStreams(ofSurge, SURGE_STREAMS_PER_NODE * nodes);
        figures.classify(tables, Figures.Tables.OTHERS);
        figures.classify(ofSurge, Figures.Tables.SURGE);
        cluster.network().observe(new Network.Observer() {
            @Override
            public void answered(Host node, long arrivedAtStep, Call<?> call, Reply reply) {
                if (reply instanceof Reply.Appended) {
                    figures.acknowledgedBy(node.name());
                }
            }
        });
    }

    /** Those of the normal load. */
    List<TableName> tables() {
        return tables;
    }

    int streams() {
        return streams.size();
    }

    int streamsBehind() {
        return (int) streams.stream()
                .filter(stream ->
                        !stream.waiting.isEmpty() && figures.now() - stream.waiting.element().due > BEHIND_SECONDS)
                .count();
    }

    long dials() {
        return clients.stream()
                .mapToLong(client -> cluster.network().connectionsOpenedBy(client.host()))
                .sum();
    }

    void begin() {
        steady.forEach(stream -> stream.sendEvery(Duration.ofSeconds(1), Integer.MAX_VALUE));
    }

    /** Until the trouble's end, a few busy jobs with tables of their own bring the whole load up to this. */
    void surgeTo(double batchesPerSecond) {
        var interval = Duration.ofNanos((long) (1e9 * surging.size() / (batchesPerSecond - steady.size())));
        surging.forEach(stream -> stream.sendEvery(interval, Rig.END));
    }

    /** Until that second, each stream of the normal load sends so many times as much. */
    void multiply(double times, int untilSecond) {
        steady.forEach(stream -> stream.sendEvery(Duration.ofNanos((long) (1e9 / (times - 1))), untilSecond));
    }

    /** Until the trouble's end, three in four of the normal load's tables get so many times as much. */
    void floodMostTables(double times) {
        List<TableName> flooded = IntStream.range(0, tables.size())
                .filter(i -> i % 4 != 0)
                .mapToObj(tables::get)
                .toList();
        figures.classify(flooded, Figures.Tables.SURGE);
        steady.stream()
                .filter(stream -> flooded.contains(stream.table()))
                .forEach(stream -> stream.sendEvery(Duration.ofNanos((long) (1e9 / (times - 1))), Rig.END));
    }

    /** Until the trouble's end, those jobs send as much as is acknowledged. */
    void saturate() {
        for (int i = 0; i < SATURATING_BATCHES; i++) {
            surging.forEach(Stream::sendOneAfterAnother);
        }
    }

    /** New jobs checkpoint half of the normal load's tables. */
    void burst() {
        for (int i = 0; i < tables.size(); i += 2) {
            Client job = newClient();
            Figures.Wait wait = figures.checkpointDue(tables.get(i));
            orFail(new Checkpoints(job.router(), job.host())
                    .checkpoint(tables.get(i), CheckpointListener.NONE)
                    .thenRun(wait::end));
        }
    }

    /** Each stream's batches must be stored once and without a gap: all that were acknowledged, and none that was not sent. */
    void stopAndCheck() {
        stopped = true;
        clients.forEach(this::kill);
        Client reader = newClient();
        int[] found = new int[streams.size()];
        for (TableName table : streams.stream().map(Stream::table).distinct().toList()) {
            long[] ids = ending.await("a scan", reader.idsIn(table));
            Arrays.sort(ids);
            for (long id : ids) {
                Stream stream = streams.get((int) (id >> Integer.SIZE));
                if (!stream.table().equals(table) || (int) id != found[stream.number]++) {
                    throw new AssertionError(
                            table + " has batch " + (int) id + " of stream " + stream.number + " out of turn");
                }
            }
        }
        streams.forEach(stream -> assertThat(found[stream.number])
                .as("batches of stream %d", stream.number)
                .isBetween(stream.sent - stream.waiting.size(), stream.sent));
    }

    /** One in each of so many equal parts of the hash space, since so few tables would not load the nodes evenly by chance. */
    private List<TableName> createTables(String prefix, int count) {
        var names = new TableName[count];
        for (int i = 0, missing = count; missing > 0; i++) {
            var name = new TableName("load", prefix + "_" + i);
            int part = (int) (HashSpace.positionOf(name, 0) * count / HashSpace.SIZE);
            if (names[part] == null) {
                names[part] = name;
                missing--;
            }
        }
        Client creator = newClient();
        var catalog = new Tables(creator.router(), creator.host());
        List<TableName> made = List.of(names);
        ending.await(
                "creating the tables",
                Futures.all(made.stream()
                        .map(name -> catalog.create(name, Rows.HEAVY_SCHEMA, 1, List.of()))
                        .toList()));
        kill(creator);
        return made;
    }

    private List<Stream> openStreams(List<TableName> among, int count) {
        var unopened = new ArrayList<>(IntStream.range(0, count).boxed().toList());
        List<CompletableFuture<StreamWriter>> writers = new ArrayList<>();
        while (!unopened.isEmpty()) {
            Client job = newClient();
            var library = new Streams(job.router(), job.host());
            for (int i = 0; i < STREAMS_PER_JOB && !unopened.isEmpty(); i++) {
                int number = unopened.remove(/* index */ world.dice().between(0, unopened.size() - 1));
                writers.add(
                        library.open(among.get(number % among.size()), "stream-" + number, StreamOptions.defaults()));
            }
        }

        List<Stream> opened = new ArrayList<>();
        double phase = 0;
        for (StreamWriter writer : ending.await("opening the streams", Futures.all(writers))) {
            // A job flushes all its streams together.
            phase = opened.size() % STREAMS_PER_JOB == 0 ? world.dice().between(1, 999) / 1000.0 : phase;
            opened.add(new Stream(streams.size() + opened.size(), writer, phase));
        }
        streams.addAll(opened);
        return opened;
    }

    private Client newClient() {
        clients.add(new Client(cluster, "job-" + clients.size()));
        return clients.getLast();
    }

    private void kill(Client client) {
        client.host().kill();
        cluster.network().close(client.host());
    }

    private void orFail(CompletableFuture<?> work) {
        work.exceptionally(thrown -> {
            world.fail(thrown);
            return null;
        });
    }

    private final class Stream {
        final int number;
        final StreamWriter writer;
        final double phase;
        final Queue<Figures.Wait> waiting = new ArrayDeque<>();
        int sent;

        Stream(int number, StreamWriter writer, double phase) {
            this.number = number;
            this.writer = writer;
            this.phase = phase;
        }

        TableName table() {
            return writer.table().name();
        }

        void sendEvery(Duration interval, int untilSecond) {
            sendAfter(Duration.ofNanos((long) (interval.toNanos() * phase)), interval, untilSecond);
        }

        private void sendAfter(Duration delay, Duration interval, int untilSecond) {
            world.after(delay, () -> {
                if (!stopped && figures.now() < untilSecond) {
                    orFail(send());
                    sendAfter(interval, interval, untilSecond);
                }
            });
        }

        void sendOneAfterAnother() {
            if (figures.now() < Rig.END) {
                orFail(send().thenRun(this::sendOneAfterAnother));
            }
        }

        private CompletableFuture<Void> send() {
            long id = (long) number << Integer.SIZE | sent++;
            byte[] ballast = new byte[BATCH_BYTES];
            new SplittableRandom(id).nextBytes(ballast);
            Figures.Wait wait = figures.appendDue(table());
            waiting.add(wait);
            return writer.append(Rows.heavy(writer.schema(), id, ballast)).thenRun(() -> {
                waiting.remove(wait);
                wait.end();
            });
        }
    }
}
