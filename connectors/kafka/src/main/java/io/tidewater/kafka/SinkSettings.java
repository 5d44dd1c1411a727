package io.tidewater.kafka;

import static org.apache.kafka.common.config.ConfigDef.Importance.HIGH;
import static org.apache.kafka.common.config.ConfigDef.Importance.LOW;
import static org.apache.kafka.common.config.ConfigDef.Importance.MEDIUM;
import static org.apache.kafka.common.config.ConfigDef.NO_DEFAULT_VALUE;
import static org.apache.kafka.common.config.ConfigDef.Type.BOOLEAN;
import static org.apache.kafka.common.config.ConfigDef.Type.INT;
import static org.apache.kafka.common.config.ConfigDef.Type.LIST;
import static org.apache.kafka.common.config.ConfigDef.Type.PASSWORD;
import static org.apache.kafka.common.config.ConfigDef.Type.STRING;

import io.tidewater.api.Limits;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.Rounding;
import io.tidewater.api.table.PartitionTerm;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.client.Tidewater;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.NonEmptyString;
import org.apache.kafka.common.config.ConfigDef.Range;
import org.apache.kafka.common.config.ConfigDef.ValidString;
import org.apache.kafka.common.config.ConfigException;
import org.jspecify.annotations.Nullable;

/** A connector's settings. */
final class SinkSettings extends AbstractConfig {
    static final String URL = "tidewater.url";
    static final String TOKEN = "tidewater.token";
    static final String KAFKA = "tidewater.kafka.";
    static final String BROKERS = KAFKA + "bootstrap.servers";
    static final String TABLE = "tidewater.table";
    static final String CREATE = "tidewater.create";
    static final String ENVELOPE = "tidewater.envelope";
    static final String KEY = "tidewater.create.key";
    private static final String VERSION_COLUMN = "tidewater.create.version.column";
    private static final String KEEP = "tidewater.create.keep";
    static final String ISOLATION = "consumer.override.isolation.level";
    static final String PROGRESS_TABLE = "tidewater.progress.table";
    static final String ACCEPT_DEFAULTS = "tidewater.accept.defaults";
    static final String ACCEPT_KEYS = "tidewater.accept.keys.of";
    static final String ACCEPT_COLUMN_CHANGES = "tidewater.accept.column.changes";
    private static final String CA_FILE = "tidewater.ca.file";
    private static final String PARTITION_BY = "tidewater.create.partition.by";
    private static final String TABLETS = "tidewater.create.tablets";
    static final String CUT_NANOSECONDS = "tidewater.cut.nanoseconds";
    private static final String FLUSH_MILLIS = "tidewater.flush.ms";
    private static final String DEFAULT_PROGRESS_NAME = "kafka_progress";

    SinkSettings(Map<String, String> given) {
        super(definition(), given, false);
    }

    static ConfigDef definition() {
        var all = new ConfigDef();
        all.define(URL, STRING, NO_DEFAULT_VALUE, readBy(Tidewater::builder), HIGH, "Any nodes, separated by commas.");
        all.define(BROKERS, STRING, NO_DEFAULT_VALUE, new NonEmptyString(), HIGH, "The brokers that hold the topics.");
        all.define(TABLE, STRING, "${topic}", readBy(Routing::new), HIGH, "A record's table, as namespace.name.");
        var envelopes = ValidString.in("none", "upsert", "debezium");
        all.define(ENVELOPE, STRING, "none", envelopes, HIGH, "Whether records are rows, or changes to rows.");
        all.define(TOKEN, PASSWORD, "", MEDIUM, "A token with the write role, or the create role to create tables.");
        all.define(CA_FILE, STRING, "", SinkSettings::requireFile, MEDIUM, "The PEM certificates to trust.");
        all.define(CREATE, BOOLEAN, false, MEDIUM, "Creates missing tables, which then gain new fields as columns.");
        all.define(KEY, LIST, "", MEDIUM, "The columns of the tables' primary key.");
        all.define(VERSION_COLUMN, STRING, "", LOW, "The column whose highest value decides among a key's rows.");
        all.define(KEEP, STRING, "last", ValidString.in("first", "last"), LOW, "Which of a key's rows stands.");
        var terms = unlessBlank(list -> PartitionTerm.split(list).forEach(PartitionTerm::checkSyntax));
        all.define(PARTITION_BY, STRING, "", terms, LOW, "How created tables are partitioned, such as day(at).");
        all.define(TABLETS, INT, 1, Range.between(1, Limits.MAX_TABLETS_PER_TABLE), LOW, "A created table's tablets.");
        all.define(PROGRESS_TABLE, STRING, "", unlessBlank(TableName::parse), LOW, "Holds the connector's progress.");
        all.define(ACCEPT_DEFAULTS, BOOLEAN, false, LOW, "Stores a field's default though it may stand for a null.");
        all.define(ACCEPT_KEYS, LIST, "", LOW, "Topics whose change events always name their rows' keys, or *.");
        all.define(ACCEPT_COLUMN_CHANGES, LIST, "", LOW, "Codes of source changes that changed no row, or *.");
        all.define(CUT_NANOSECONDS, BOOLEAN, false, LOW, "Cuts times to microseconds.");
        all.define(FLUSH_MILLIS, INT, 1_000, Range.atLeast(1), LOW, "How long rows are gathered before they are sent.");
        return all;
    }

    /** Gives each setting that cannot go with the others, and why. */
    void findConflicts(BiConsumer<String, String> refuse) {
        boolean hasEnvelope = envelope() != Envelope.Kind.NONE;
        boolean hasKey = hasEnvelope || !keyColumns().isEmpty();
        if (copiesDatabase() && toleratesErrors()) {
            refuse.accept("errors.tolerance", "a change that is left out would leave a wrong row in the copy");
        }
        if (hasEnvelope && routing().goesByValue()) {
            refuse.accept(TABLE, "a tombstone has no value to name its table, so go by ${topic}");
        }
        if (hasKey && tablets() > 1) {
            refuse.accept(TABLETS, "a table with a key has one tablet");
        }
        if (!text(VERSION_COLUMN).isEmpty() && (!hasKey || copiesDatabase() || keepsFirst())) {
            refuse.accept(VERSION_COLUMN, "it needs " + KEY + ", and goes with neither Debezium nor " + KEEP);
        }
        if (keepsFirst() && (!hasKey || hasEnvelope)) {
            refuse.accept(KEEP, "it needs " + KEY + ", and no envelope, since such a table deletes no key");
        }
    }

    private static ConfigDef.Validator readBy(Consumer<String> reader) {
        return (key, value) -> {
            if (value == null || value.toString().isBlank()) {
                throw new ConfigException(key + " needs a value");
            }
            try {
                reader.accept(value.toString());
            } catch (TidewaterException e) {
                throw new ConfigException(key, value, e.getMessage());
            }
        };
    }

    private static ConfigDef.Validator unlessBlank(Consumer<String> reader) {
        return (key, value) -> {
            if (value instanceof String text && !text.isBlank()) {
                readBy(reader).ensureValid(key, text);
            }
        };
    }

    private static void requireFile(String key, Object value) {
        if (value instanceof String file && !file.isEmpty() && !Files.isReadable(Path.of(file))) {
            throw new ConfigException(key, value, "the worker cannot read that file");
        }
    }

    /** It never takes the worker's own token, which whoever submits a connector could then have sent to any address. */
    Tidewater.Builder client() {
        String token = getPassword(TOKEN) == null ? "" : getPassword(TOKEN).value();
        return Tidewater.builder(getString(URL))
                .token(token.isEmpty() ? null : token)
                .caFile(text(CA_FILE).isEmpty() ? null : Path.of(text(CA_FILE)))
                .abandonWritersAtEnd();
    }

    Map<String, Object> kafka() {
        return originalsWithPrefix(KAFKA);
    }

    String connector() {
        return String.valueOf(originals().get("name"));
    }

    /** As Connect names it. */
    String consumerGroup() {
        return String.valueOf(originals().getOrDefault("consumer.override.group.id", "connect-" + connector()));
    }

    /** Whether a partition that the connector has never read is read from its start. */
    boolean startsAtEarliest() {
        Object reset = originals().get("consumer.override.auto.offset.reset");
        return reset == null || reset.toString().strip().equals("earliest");
    }

    /** Otherwise the worker's own setting holds, which a sink cannot see. */
    boolean states(String connectSetting) {
        return originals().get(connectSetting) != null;
    }

    boolean hasTransforms() {
        return states("transforms") && !isSetTo("transforms", "");
    }

    boolean acceptsDefaults() {
        return getBoolean(ACCEPT_DEFAULTS);
    }

    boolean acceptsKeysOf(String topic) {
        return lists(ACCEPT_KEYS, topic);
    }

    boolean acceptsColumnChange(String code) {
        return lists(ACCEPT_COLUMN_CHANGES, code);
    }

    private boolean lists(String setting, String word) {
        List<String> words = Objects.requireNonNullElse(getList(setting), List.of());
        return words.contains(word) || words.contains("*");
    }

    boolean toleratesErrors() {
        return isSetTo("errors.tolerance", "all");
    }

    boolean isSetTo(String connectSetting, String value) {
        return String.valueOf(originals().get(connectSetting)).strip().equalsIgnoreCase(value);
    }

    Routing routing() {
        return new Routing(getString(TABLE));
    }

    TableName progressTable() {
        return text(PROGRESS_TABLE).isEmpty()
                ? new TableName(routing().namespace().orElse("kafka"), DEFAULT_PROGRESS_NAME)
                : TableName.parse(text(PROGRESS_TABLE));
    }

    /** The tables that may hold a topic's progress, best first. The later ones serve a token that has few rights. */
    List<TableName> progressTablesFor(String topic) {
        return routing()
                .tableOf(topic)
                .filter(own -> text(PROGRESS_TABLE).isEmpty())
                .map(own -> List.of(progressTable(), new TableName(own.namespace(), DEFAULT_PROGRESS_NAME), own))
                .orElse(List.of(progressTable()));
    }

    /** The stream that takes a partition's records in each table. */
    String streamOf(TopicPartition partition, Source source) {
        return "kafka:" + connector() + ":" + partition + ":" + source.topicId();
    }

    /** No person chose the types of a table that the sink has created, so even its first columns round nothing. */
    Rounding roundingIn(@Nullable TableDefinition table) {
        boolean mayBeOwn = table == null || (creates() && table.rules().gainsColumns());
        return new Rounding(
                getBoolean(CUT_NANOSECONDS),
                mayBeOwn ? id -> true : Objects.requireNonNull(table).rounding().isGained());
    }

    boolean creates() {
        return getBoolean(CREATE);
    }

    Envelope.Kind envelope() {
        return Envelope.Kind.valueOf(getString(ENVELOPE).toUpperCase(Locale.ROOT));
    }

    boolean copiesDatabase() {
        return envelope() == Envelope.Kind.DEBEZIUM;
    }

    List<String> keyColumns() {
        return Objects.requireNonNullElse(getList(KEY), List.of());
    }

    /** The key of a table that is created for rows whose key has these columns, if they have one. */
    PrimaryKey.@Nullable ByName keyOf(List<String> columns) {
        String version = text(VERSION_COLUMN).isEmpty() ? null : text(VERSION_COLUMN);
        return columns.isEmpty() ? null : new PrimaryKey.ByName(columns, version, keepsFirst());
    }

    private boolean keepsFirst() {
        return getString(KEEP).equals("first");
    }

    List<String> partitionBy() {
        return text(PARTITION_BY).isEmpty() ? List.of() : PartitionTerm.split(text(PARTITION_BY));
    }

    int tablets() {
        return getInt(TABLETS);
    }

    int flushMillis() {
        return getInt(FLUSH_MILLIS);
    }

    private String text(String key) {
        return getString(key) == null ? "" : getString(key);
    }
}
