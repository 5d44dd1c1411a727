package io.tidewater.kafka;

import static io.tidewater.api.table.PrimaryKey.DELETE_COLUMN;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Lexer;
import io.tidewater.client.stream.FormerNames;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads Debezium's change events, and stops at each one after which a table could differ from its source. A key's last event stands,
 * so the copy is right as long as every change has an event, and a key's events lie in one partition. An instance follows one
 * partition's events for one table.
 */
final class Debezium {
    /** Marks the row that stands for a truncation. */
    static final Schema TRUNCATION = SchemaBuilder.struct().name("truncation").build();

    private static final String COPY_AGAIN = "Copy the table again, as \"Copying a database\" in the manual says";

    /** Stands for a large value that an update has left as it was. Arrays have it in their elements' type. */
    private static final String UNAVAILABLE = "__debezium_unavailable_value";

    private static final byte[] UNAVAILABLE_BYTES = UNAVAILABLE.getBytes(UTF_8);
    private static final String UNAVAILABLE_UUID =
            UUID.nameUUIDFromBytes(UNAVAILABLE_BYTES).toString();
    private static final Set<String> MARKED_ELEMENTS = Set.of(
            "STRING",
            "BYTES",
            "INT32",
            "INT64",
            "io.debezium.data.Uuid",
            "io.debezium.data.Json",
            "io.debezium.time.Date");
    private static final List<String> LARGE_TYPES =
            List.of("io.debezium.data.Bits", "io.debezium.data.geometry.Geo", "io.debezium.data.Sparse");

    /** What Debezium makes of an inner array of text. */
    private static final Pattern INNER_ARRAY = Pattern.compile("\\[+L[\\w.]+;@\\p{XDigit}+");

    private final SinkSettings settings;
    private final int partitions;
    private final long confirmedOffset;
    private final UnaryOperator<String> firstColumns;
    private final Fingerprint keys = new Fingerprint();
    private final Fingerprint rows = new Fingerprint();

    /**
     * @param confirmedOffset the one that an operator has last set, and so vouched for
     * @param firstColumns is given this partition's first columns, and answers with those of whichever partition asked first
     */
    Debezium(SinkSettings settings, int partitions, long confirmedOffset, UnaryOperator<String> firstColumns) {
        this.settings = settings;
        this.partitions = partitions;
        this.confirmedOffset = confirmedOffset;
        this.firstColumns = firstColumns;
    }

    static Struct eventIn(SinkRecord record) {
        if (record.value() instanceof Struct event
                && List.of("op", "after", "source").stream()
                        .allMatch(name -> event.schema().field(name) != null)) {
            return event;
        }
        throw new BadRowException("it is not a change event with a schema. Read only the topics of tables, through"
                + " converters with schemas, and with no transform that unwraps the events");
    }

    /** Gives null if the event deletes its row. */
    @SuppressWarnings("unchecked") // A struct's members have names.
    static @Nullable Map<String, ?> rowAfter(Struct event) {
        Object op = event.get("op");
        if ("d".equals(op)) {
            return null;
        }
        if (!List.of("c", "r", "u").contains(String.valueOf(op)) || !(event.get("after") instanceof Struct after)) {
            throw new BadRowException("an event with the op " + op + " and this \"after\" changes no row");
        }
        var row = (Map<String, ?>) Objects.requireNonNull(ConnectTypes.valueOf(after.schema(), after));
        boolean lacksOldRow = "u".equals(op) && (event.schema().field("before") == null || event.get("before") == null);
        for (var field : after.schema().fields()) {
            Object value = row.get(field.name());
            if (field.name().strip().equalsIgnoreCase(DELETE_COLUMN)) {
                throw new BadRowException("Tidewater keeps this name for itself, so rename or exclude the column")
                        .within(field.name());
            } else if (value == null ? lacksOldRow && hasNoPlaceholder(field.schema()) : isUnavailable(value)) {
                throw new BadRowException("the event may lack a large value here, which the update left as it was."
                                + " In PostgreSQL, run ALTER TABLE ... REPLICA IDENTITY FULL. " + COPY_AGAIN)
                        .within(field.name());
            } else if (value instanceof List<?> list && !list.isEmpty() && isInnerArray(list.get(0))) {
                throw new BadRowException("Debezium cannot send an array of arrays, so change or exclude the column")
                        .within(field.name());
            }
        }
        return row;
    }

    private static boolean isInnerArray(@Nullable Object element) {
        return element instanceof String text && INNER_ARRAY.matcher(text).matches();
    }

    /** Whether a value may be large, and is then sent as a null when it is unavailable. */
    private static boolean hasNoPlaceholder(Schema column) {
        if (column.type() != Schema.Type.ARRAY) {
            return column.name() != null && LARGE_TYPES.stream().anyMatch(column.name()::startsWith);
        }
        Schema element = column.valueSchema();
        return !MARKED_ELEMENTS.contains(
                Objects.requireNonNullElse(element.name(), element.type().name()));
    }

    private static boolean isUnavailable(@Nullable Object value) {
        if (value instanceof Map<?, ?> entries) {
            return entries.containsKey(UNAVAILABLE);
        } else if (value instanceof List<?> list && list.size() == UNAVAILABLE_BYTES.length) {
            return IntStream.range(0, list.size())
                    .allMatch(i -> list.get(i) instanceof Number code && code.longValue() == UNAVAILABLE_BYTES[i]);
        } else if (value instanceof List<?> list) {
            return list.size() == 1 && (UNAVAILABLE_UUID.equals(list.get(0)) || isUnavailable(list.get(0)));
        }
        return value instanceof byte[] bytes
                ? Arrays.equals(bytes, UNAVAILABLE_BYTES)
                : UNAVAILABLE.equals(value) || ("{\"" + UNAVAILABLE + "\":\"" + UNAVAILABLE + "\"}").equals(value);
    }

    /** A delete by a filter is not fenced as a stream is, so a zombie that made one could remove its successor's rows. */
    static void refuseTruncation(Row row) {
        if (row.isTruncation()) {
            throw stop(
                    row.record(),
                    "the source table was truncated. " + COPY_AGAIN + ". If the topic has one partition, you may"
                            + " instead delete all the table's rows, and go on: "
                            + Stops.setTo(row.record().originalKafkaOffset() + 1));
        }
    }

    /** Throws unless the event may follow those that the note tells of, and gives the note that its cursor must keep. */
    Note admit(Row row, Note note, FormerNames names) {
        refuseTruncation(row);
        SinkRecord record = row.record();
        byte[] key = (byte[]) Originals.of(record).map(ConsumerRecord::key).orElse(null);
        // The table may already have this key's later events, from the partition where it now belongs.
        if (key != null && Utils.toPositive(Utils.murmur2(key)) % partitions != record.originalKafkaPartition()) {
            throw stop(
                    record,
                    "its key belongs in another partition, so its events have no order. The topic has gained"
                            + " partitions, or Debezium does not use Kafka's own partitioner. " + COPY_AGAIN);
        }
        String snapshot = snapshotOf(record);
        if (!note.key().isEmpty() && record.originalKafkaOffset() != confirmedOffset) {
            String setHere = Stops.setTo(record.originalKafkaOffset());
            if (snapshot.startsWith("first") || (!snapshot.isEmpty() && !note.inSnapshot())) {
                throw stop(
                        record,
                        "Debezium has begun another snapshot, which does not tell what was deleted before it. "
                                + COPY_AGAIN + ". If no delete has been missed, you may instead go on: " + setHere);
            } else if (partitions > 1 && !note.key().equals(keys.of(record.keySchema()))) {
                throw stop(
                        record,
                        "the key's schema has changed, which moves keys to other partitions. " + COPY_AGAIN
                                + ". Once every partition has stored its earlier events, you may instead go on: "
                                + setHere);
            }
        }
        Object op = record.value() instanceof Struct event ? event.get("op") : null;
        long transaction = inSource(record, "txId") instanceof Long id ? id : 0;
        long lsn = inSource(record, "lsn") instanceof Long position ? position : 0;
        int keyHash = key == null ? 0 : Utils.murmur2(key);
        if (!settings.acceptsKeysOf(record.originalTopic())) {
            requireProvedKey(record, op, note.wasDelete());
            if ("d".equals(op) && note.inserts().mayHaveBefore(transaction, lsn, keyHash)) {
                throw sharedKey(record);
            }
        }
        // An ALTER locks its table, so an event from before it is one that Debezium sends again.
        boolean isReplay = !"r".equals(op) && lsn > 0 && lsn < note.columnsSince();
        String columns = op == null || isReplay ? note.columns() : admitColumns(row, note, names);
        return new Note(
                keys.of(record.keySchema()),
                !snapshot.isEmpty() && !snapshot.startsWith("last"),
                columns,
                !snapshot.isEmpty() ? 0 : columns.equals(note.columns()) ? note.columnsSince() : lsn,
                "c".equals(op) ? note.inserts().with(transaction, lsn, keyHash) : note.inserts(),
                "d".equals(op),
                note.had());
    }

    /** For the first row with new columns, once the table has gained them. */
    static Note withColumnsOf(Row row, Note note, FormerNames names) {
        BigInteger ids = BigInteger.ZERO;
        for (var field : Objects.requireNonNull(row.schema()).fields()) {
            ids = names.lastId(names.top(), field.name()).map(ids::setBit).orElse(ids);
        }
        return note.with(note.had().with(ids));
    }

    /** @param op is null for a tombstone, which follows its delete unless compaction has removed that */
    private static void requireProvedKey(SinkRecord record, @Nullable Object op, boolean followsDelete) {
        Struct key = (Struct) record.key();
        boolean isProved = op == null
                ? followsDelete || !OldRows.mayBeStandIn(key)
                : op.equals("c") || op.equals("r") || OldRows.provesKey((Struct) record.value(), key);
        if (!isProved) {
            throw stop(
                    record,
                    "the event does not show its whole old row, so it may name another key than that row had. If the"
                            + " source table's replica identity is an index, run ALTER TABLE ... REPLICA IDENTITY FULL. "
                            + COPY_AGAIN + acceptKeys(record));
        }
    }

    private static BrokenRun sharedKey(SinkRecord record) {
        return stop(
                record,
                "its transaction deletes a key that it may have inserted, which two rows may then have shared. If the"
                        + " source table's key is DEFERRABLE, replace it with one that is not. " + COPY_AGAIN
                        + acceptKeys(record));
    }

    /** The one word lifts both stops, so each names all that it vouches for. */
    private static String acceptKeys(SinkRecord record) {
        return ". If the table's replica identity has always been FULL or DEFAULT, and its key never DEFERRABLE, you may"
                + " instead add " + record.originalTopic() + " to " + SinkSettings.ACCEPT_KEYS;
    }

    /** Any change of columns may have changed stored rows, as by a default or a USING clause, and those get no events. */
    private String admitColumns(Row row, Note note, FormerNames names) {
        String last = note.columns();
        String columns = rows.of(Objects.requireNonNull(row.schema()));
        String before = !last.isEmpty() ? last : partitions > 1 ? firstColumns.apply(columns) : columns;
        if (before.equals(columns)) {
            return columns;
        }
        for (var field : row.schema().fields()) {
            if (names.lastId(names.top(), field.name())
                    .filter(note.had()::hasDropped)
                    .isPresent()) {
                throw stop(
                        row.record(),
                        "the source table has dropped its column " + Lexer.show(field.name())
                                + " and added it again, so"
                                + " the copy would keep old values there, or leave out new ones. " + COPY_AGAIN);
            }
        }
        String code = row.record().originalTopic() + ":" + before + "-" + columns;
        if (!settings.acceptsColumnChange(code)) {
            throw stop(
                    row.record(),
                    "the source table's columns have changed. If that changed its rows, as a default or a new type can,"
                            + " Debezium has sent no events for them. " + COPY_AGAIN
                            + ". If it changed no row, as with a"
                            + " plain ADD COLUMN, or you will have them sent again, add " + code + " to "
                            + SinkSettings.ACCEPT_COLUMN_CHANGES + " instead");
        }
        return columns;
    }

    private static @Nullable Object inSource(SinkRecord record, String name) {
        return record.value() instanceof Struct event
                        && event.get("source") instanceof Struct source
                        && source.schema().field(name) != null
                ? source.get(name)
                : null;
    }

    /** Empty unless a snapshot has read the row. An incremental one misses nothing, since it runs beside the changes. */
    private static String snapshotOf(SinkRecord record) {
        return record.value() instanceof Struct event
                        && "r".equals(event.get("op"))
                        && inSource(record, "snapshot") instanceof String stage
                        && !stage.equals("incremental")
                ? stage
                : "";
    }

    /** Says whether the table lacks some of the row's columns. It throws if gaining them would leave earlier rows wrong. */
    static boolean bringsColumns(Row row, FormerNames names) {
        Set<Field> filled = new HashSet<>();
        var lacking = new ArrayList<org.apache.kafka.connect.data.Field>();
        for (var field : Objects.requireNonNull(row.schema()).fields()) {
            Optional<Field> column = names.find(names.top(), field.name());
            if (column.isPresent() && !filled.add(column.get())) {
                throw new BadRowException("two of the source's columns go here. If one is new, add it")
                        .within(column.get().name());
            } else if (column.isEmpty() && !names.wasDropped(names.top(), field.name())) {
                lacking.add(field);
            }
        }
        for (var field : lacking) {
            List<String> gone = names.schema().fields().stream()
                    .filter(column -> !filled.contains(column) && !column.name().equals(DELETE_COLUMN))
                    .map(Field::name)
                    .toList();
            if (!gone.isEmpty()) {
                throw new BadRowException("the source has this new column, and lacks " + gone + ". If one was renamed,"
                                + " run tidewater table rename-column, and otherwise drop-column or add-column")
                        .within(field.name());
            } else if (!field.schema().isOptional() || ExactJsonConverter.declaresDefault(field.schema())) {
                throw new BadRowException("the source gave this new column a default, and sends no event for the rows"
                                + " that got it. Run tidewater table add-column, and then have those rows sent again,"
                                + " by an update or an incremental snapshot")
                        .within(field.name());
            }
        }
        return !lacking.isEmpty();
    }

    private static BrokenRun stop(SinkRecord record, String why) {
        return new BrokenRun(BrokenRun.Remedy.STOP, DeadLetters.cannotStore(record, why));
    }
}
