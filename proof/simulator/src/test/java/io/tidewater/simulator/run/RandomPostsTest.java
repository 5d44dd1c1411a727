package io.tidewater.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.BatchCodec;
import io.tidewater.api.rows.Projections;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.core.connection.PostDates;
import io.tidewater.core.connection.Poster;
import io.tidewater.protocol.routing.Ids;
import io.tidewater.simulator.check.Batch;
import io.tidewater.simulator.cluster.Client;
import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.cluster.Ending;
import io.tidewater.simulator.cluster.Machine;
import io.tidewater.simulator.lake.Rows;
import io.tidewater.simulator.world.Dice;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Posts that are repeated at random nodes, under random faults. The ledger fails a run whose store, scans or restores hold one twice. */
class RandomPostsTest {
    private static final TableName TABLE = new TableName("sim", "hooks");

    /** Some keys are given to two posts with different rows, of which exactly one must be stored. */
    private record Post(@Nullable String key, Batch batch, int rows, Set<String> answers) {}

    private final List<Post> posts = new ArrayList<>();
    private final Map<Host, Poster> posters = new HashMap<>();

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 30));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void repeatsUnderFaultsLandOnce(long seed) {
        var world = new World(seed, null);
        Dice dice = world.dice();
        var cluster = new Cluster(world, RandomRun.drawSettings(dice));
        IntStream.range(0, 3).forEach(_ -> cluster.addMachine());
        var ending = new Ending(cluster);
        var client = new Client(cluster, "client");
        TableDefinition table = ending.await("the table", client.createTable(TABLE, dice.between(1, 4)));

        var nemesis = new Nemesis(cluster, () -> List.of("client"), false);
        nemesis.start();
        for (int step = 0; step < 100; step++) {
            if (dice.chance(0.02)) {
                client.changeColumns(TABLE);
            }
            Post post = nextPost(cluster, table);
            for (int copies = post.key == null ? 1 : dice.between(1, 3); copies > 0; copies--) {
                send(post, dice.pick(cluster.machines()), cluster);
            }
            world.runFor(dice.millis(1, 2_000));
        }
        nemesis.stop();
        cluster.heal();
        cluster.machines().forEach(Machine::kill);
        cluster.machines().forEach(Machine::start);

        List<Post> keyed = posts.stream().filter(post -> post.key != null).toList();
        keyed.forEach(post -> ending.await("a repeat", send(post, dice.pick(cluster.machines()), cluster)));
        assertThat(keyed).extracting(Post::answers).isSubsetOf(List.of(Set.of("stored"), Set.of("key_reused")));
        assertThat(keyed.stream()
                        .filter(post -> post.answers.contains("stored"))
                        .map(Post::key))
                .containsExactlyInAnyOrderElementsOf(
                        keyed.stream().map(Post::key).distinct().toList());
        ending.awaitUnattendedWork();
        ending.useEveryTable();
        ending.awaitCleanBucket();
    }

    private Post nextPost(Cluster cluster, TableDefinition table) {
        Dice dice = cluster.world().dice();
        Post earlier =
                posts.isEmpty() || dice.chance(0.5) ? null : dice.chance(0.5) ? posts.getLast() : dice.pick(posts);
        if (earlier != null && earlier.key != null && dice.chance(0.7)) {
            return earlier;
        }
        String key = earlier != null ? earlier.key : dice.chance(0.8) ? "key-" + posts.size() : null;
        int rows = dice.between(1, 12);
        posts.add(new Post(
                key, cluster.auditors().ledger().post(table, String.valueOf(key), rows), rows, new TreeSet<>()));
        return posts.getLast();
    }

    private CompletableFuture<?> send(Post post, Machine node, Cluster cluster) {
        if (node.host().dead()) {
            return Futures.done();
        }
        RowBatch rows = Rows.batch(Rows.FIRST_SCHEMA, post.batch.firstId(), post.rows);
        return posters.computeIfAbsent(
                        node.host(),
                        host -> new Poster(
                                Ids.draw(host),
                                new HashMap<>(),
                                new PostDates(
                                        host,
                                        () -> Optional.of(Math.max(
                                                host.wallMillis(),
                                                Host.FIRST_WALL_MILLIS
                                                        + cluster.world().nowNanos() / 1_000_000)))))
                .post(
                        node.forwarder(),
                        TABLE,
                        post.key,
                        table -> Futures.completed(BatchCodec.encode(
                                Projections.inSlices(rows, table.schema()).next())))
                .handle((_, failure) -> {
                    if (failure == null) {
                        cluster.auditors().ledger().acknowledged(post.batch);
                    }
                    return post.answers.add(
                            failure == null
                                    ? "stored"
                                    : TidewaterException.from(failure).code().wireName());
                });
    }
}
