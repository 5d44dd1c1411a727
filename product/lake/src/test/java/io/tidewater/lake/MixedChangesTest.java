package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.api.filter.Filter;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.Merge;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.Erasure;
import io.tidewater.core.port.Expiry;
import io.tidewater.core.port.Lake;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Deletes, expiry, compaction, positions and changes of columns, drawn at random and overtaking each other, against a
 * model. The simulator mixes them too, but over a toy lake. {@code -Dseeds=N} runs more.
 */
class MixedChangesTest {
    private static final String COLUMNS = "id long not null, at timestamptz, a long, b long";
    private static final List<String> NAMES = List.of("a", "b", "c");
    private static final Duration KEEP = Duration.ofDays(16);
    private static final int ENOUGH_TO_COPY = 66_000;

    /** The values are by field id. */
    private record Row(long id, Instant at, Map<Integer, Long> values) {}

    private record Unpublished(Merge merge, List<Row> rows) {}

    /** A row that {@code must} go has gone once the erasure is done, and one that {@code may} not go never does. */
    private record Job(Erasure erasure, Predicate<Row> may, Predicate<Row> must) {}

    private final TreeMap<Long, Row> published = new TreeMap<>();
    private final Map<Long, Integer> commitOf = new HashMap<>();
    private final Map<String, Integer> positions = new LinkedHashMap<>();
    private final List<Unpublished> unpublished = new ArrayList<>();
    private final long[] generations = new long[4];
    private Random random;
    private TestTable table;
    private int largeMergesLeft;
    private long nextId;
    private int commits;
    private Job job;
    private long erasedByJob;
    private long erased;
    private Erasure.Progress progress = Erasure.Progress.NOT_BEGUN;
    private Lake.Outcome round;

    static IntStream seeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void justTheNamedRowsGoAndTheOthersKeepTheirValuesAndPositions(int seed) {
        random = new Random(seed);
        table = switch (seed % 4) {
            case 0 -> new TestTable(COLUMNS, "day(at)");
            case 1 -> new TestTable(COLUMNS, "bucket(2, id)");
            default -> new TestTable(COLUMNS);
        };
        table.keepHistoryFor(Duration.ofDays(1));
        largeMergesLeft = seed % 4 == 3 ? 3 : 0;

        for (int step = 0; step < 200; step++) {
            table.advance(Duration.ofMinutes(random.nextInt(480)));
            positions.put(table.position(), commits);
            switch (random.nextInt(20)) {
                case 0 -> changeAColumn();
                case 1 -> takeOver();
                case 2, 3 -> beginAJob();
                case 4, 5, 6, 7, 8, 9 -> stepOfARound();
                case 10, 11, 12, 13 -> publish();
                default -> merge();
            }
        }
        publish();
        while (job != null || round != null) {
            stepOfARound();
        }
        table.maintain();

        assertThat(erased).isPositive();
        assertThat(table.stock().rows().stream().sorted()).isEqualTo(expectedAfter(0));
        checkAScan();
        assertThat(table.icebergKeys()).isEqualTo(table.stock().reachableKeys());
        assertThat(table.lake.audit(table.base.metadataKey()).problems()).isEmpty();
    }

    private void merge() {
        boolean large = largeMergesLeft > 0 && random.nextInt(8) == 0;
        largeMergesLeft -= large ? 1 : 0;
        var rows = new ArrayList<Row>();
        for (int left = large ? ENOUGH_TO_COPY : 1 + random.nextInt(20); left > 0; left--) {
            var values = new HashMap<Integer, Long>();
            changeable().stream()
                    .filter(_ -> random.nextInt(5) > 0)
                    .forEach(field -> values.put(field.id(), random.nextLong(8)));
            Instant at = Instant.ofEpochMilli(table.nowMillis - random.nextInt(3_600_000));
            rows.add(new Row(nextId++, random.nextInt(30) == 0 ? null : at, values));
        }
        int tablet = random.nextInt(generations.length);
        generations[tablet]++;
        unpublished.add(new Unpublished(table.merge(tablet, 1, batchOf(rows)), rows));
        if (random.nextBoolean()) {
            publish();
        }
    }

    private void publish() {
        if (!unpublished.isEmpty()) {
            table.commit(unpublished.stream().map(Unpublished::merge).toArray(Merge[]::new));
            commits++;
            unpublished.stream().flatMap(each -> each.rows.stream()).forEach(row -> {
                published.put(row.id, row);
                commitOf.put(row.id, commits);
            });
            unpublished.clear();
        }
    }

    private void changeAColumn() {
        String name = NAMES.get(random.nextInt(NAMES.size()));
        String other = NAMES.get(random.nextInt(NAMES.size()));
        Schema schema = table.schema();
        if (!schema.names().contains(name)) {
            table.alter(table.definition.history().withUnusedIds(schema.addColumn(name, Type.LONG)));
        } else {
            table.alter(schema.names().contains(other) ? schema.dropColumn(name) : schema.renameColumn(name, other));
        }
    }

    /** The round under way is lost, and the erasure starts again. */
    private void takeOver() {
        table.changeOwner();
        round = null;
        progress = Erasure.Progress.NOT_BEGUN;
    }

    /** Rows that match are merged after the cut, and published in one version with earlier ones. */
    private void beginAJob() {
        if (job != null || round != null) {
            return;
        }
        if (changeable().isEmpty() || random.nextInt(3) == 0) {
            Instant due = Instant.ofEpochMilli(table.nowMillis).minus(KEEP);
            job = new Job(
                    expiry().erasure(),
                    row -> row.at != null && row.at.isBefore(due),
                    row -> row.at != null && row.at.isBefore(due.minus(KEEP.dividedBy(8))));
        } else {
            Field column = changeable().get(random.nextInt(changeable().size()));
            Long value = random.nextInt(6) == 0 ? null : random.nextLong(8);
            long from = random.nextLong(nextId + 1);
            long firstSpared = nextId;
            Filter filter = Filter.parse(
                    column.name() + (value == null ? " is null" : " = " + value) + " and id >= " + from,
                    table.schema());
            Predicate<Row> named =
                    row -> row.id >= from && row.id < firstSpared && Objects.equals(row.values.get(column.id()), value);
            List<Long> cut = Arrays.stream(generations).boxed().toList();
            job = new Job(new Erasure("delete-" + table.nowMillis, filter, filter, cut), named, named);
        }
        merge();
        publish();
        erasedByJob = 0;
        progress = Erasure.Progress.NOT_BEGUN;
    }

    private void stepOfARound() {
        if (round != null) {
            endTheRound();
            return;
        }
        if (job != null
                && !table.schema().fields().containsAll(job.erasure.rows().fields())) {
            job = null;
        }
        if (table.base.snapshotId() != null) {
            var task = new Lake.Task(job == null ? null : job.erasure, progress, expiry(), table.nowMillis);
            round = Futures.await(table.lake.rewrite(table.definition, table.base, task, table.nextPrefix()));
        }
    }

    private void endTheRound() {
        if (round instanceof Lake.Rewrite rewrite) {
            table.finish(rewrite);
        }
        progress = round.progress();
        round = null;
        if (job != null) {
            noteWhatWent();
        }
        checkAScan();
    }

    private void noteWhatWent() {
        var gone = new HashMap<>(published);
        table.scan(table.schema().select(List.of("id")), null)
                .forEach(batch -> batch.rows().forEach(row -> gone.remove((Long) row.get("id"))));
        assertThat(gone.values()).allMatch(job.may);
        published.keySet().removeAll(gone.keySet());
        erasedByJob += gone.size();
        erased += gone.size();
        if (job.erasure.id() != null) {
            assertThat(progress.erasedRows()).isEqualTo(erasedByJob);
        }
        if (progress.isDone()) {
            assertThat(published.values().stream().filter(job.must)).isEmpty();
            job = null;
        }
    }

    private void checkAScan() {
        String position = new ArrayList<>(positions.keySet()).get(random.nextInt(positions.size()));
        assertThat(Rows.asText(table.scanSince(position, table.schema(), null)).stream()
                        .sorted())
                .as(position)
                .isEqualTo(expectedAfter(positions.get(position)));
    }

    private List<String> expectedAfter(int commit) {
        List<Row> rows = published.values().stream()
                .filter(row -> commitOf.get(row.id) > commit)
                .toList();
        return Rows.asText(batchOf(rows)).stream().sorted().toList();
    }

    private RowBatch batchOf(List<Row> rows) {
        List<Field> columns = changeable();
        return Rows.of(table.schema(), rows.size(), i -> {
            Row row = rows.get(i);
            var values = new ArrayList<Object>(Arrays.asList(row.id, row.at));
            columns.forEach(field -> values.add(row.values.get(field.id())));
            return values;
        });
    }

    private List<Field> changeable() {
        return table.schema().fields().subList(2, table.schema().fields().size());
    }

    private Expiry expiry() {
        return new Expiry(table.schema().field("at"), KEEP.toMillis(), table.nowMillis);
    }
}
