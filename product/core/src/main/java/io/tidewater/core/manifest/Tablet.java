package io.tidewater.core.manifest;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.record.Keeping;
import io.tidewater.core.record.LogRecord;
import io.tidewater.core.record.TabletRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One table's part of one shard. Tablets compare by identity, so a table made again under its name is another. */
public final class Tablet {
    private final TabletRef ref;
    private final Streams streams;
    private final Generations generations;
    private TableDefinition definition;
    private @Nullable Home home;
    private Keeping keeping = Keeping.NEVER_SET;
    private boolean removed;
    private long lastWriteMillis;

    /** What {@link #refusalOf} has found, by schema id. Absent while there is one schema, so most appends read no more. */
    private @Nullable Map<Integer, Optional<String>> replacedNames;

    Tablet(TableDefinition definition, int index, Streams streams, Generations generations, @Nullable Home home) {
        this.ref = new TabletRef(definition.name(), definition.id(), index);
        this.definition = definition;
        this.streams = streams;
        this.generations = generations;
        this.home = home;
        this.replacedNames = definition.schemaId() > 0 ? new HashMap<>() : null;
    }

    static Tablet empty(TableDefinition definition, int index, Holdings holdings, @Nullable Home home) {
        return new Tablet(
                definition,
                index,
                new Streams(List.of(), List.of(), 0),
                new Generations(holdings, 0, List.of(), List.of(), 1),
                home);
    }

    public TabletRef ref() {
        return ref;
    }

    public int index() {
        return ref.index();
    }

    public TableDefinition definition() {
        return definition;
    }

    public Streams streams() {
        return streams;
    }

    public Generations generations() {
        return generations;
    }

    public boolean isHome() {
        return home != null;
    }

    public Home home() {
        return Objects.requireNonNull(home, "not the home tablet");
    }

    /** The table's own retention, at its home. */
    public Keeping keeping() {
        return keeping;
    }

    /** Valid only for the version after the current one. */
    void retain(Keeping next) {
        if (next.version() == keeping.version() + 1) {
            keeping = next;
        }
    }

    Tablet restoring(@Nullable Keeping saved) {
        keeping = Objects.requireNonNullElse(saved, Keeping.NEVER_SET);
        return this;
    }

    public boolean isDropped() {
        return removed || (home != null && home.dropped());
    }

    /** Whether the home still has to carry a creation, a schema change or a drop to the other tablets. */
    public boolean hasIntent() {
        return !removed
                && home != null
                && (home.dropped()
                        || home.installedSchemas() < definition.schemas().size());
    }

    void addSchema(Schema next) {
        definition = definition.withSchema(next);
        replacedNames = new HashMap<>();
    }

    void setAutoColumns(LogRecord.AutoColumns setting) {
        if (setting.fromVersion() == definition.autoColumnsVersion()) {
            definition = definition.withAutoColumns(setting.on());
        }
    }

    /**
     * Why the batch cannot be taken, if it has new rows and one of their columns was dropped and the name has been given to
     * another. Their writer would believe that it fills that one.
     */
    Reply.@Nullable Failure refusalOf(LogRecord.Append append) {
        if (replacedNames == null || append.rows() == 0) {
            return null;
        }

        Optional<String> name = replacedNames.computeIfAbsent(
                append.schemaId(), old -> definition.history().replacedName(old));
        boolean refused = name.isPresent()
                && streams.states().stream()
                        .anyMatch(stream -> stream.name().equals(append.stream())
                                && stream.token() == append.token()
                                && stream.nextOffset() == append.offset());
        return refused ? outdated(ref.table(), name.get()) : null;
    }

    /** When the newest row was logged, or 0 if none is known to have been. */
    public long lastWriteMillis() {
        return lastWriteMillis;
    }

    Tablet writtenAt(long millis) {
        lastWriteMillis = millis;
        return this;
    }

    public static Reply.Failure outdated(TableName table, String name) {
        return Reply.Failure.of(
                ErrorCode.SCHEMA_CONFLICT,
                "\"" + name + "\" now names another column of " + table
                        + " than when this stream was opened, so the batch was not taken: open the stream again");
    }

    /** Swaps the schemas for the shard's own copies. */
    void shareSchemas(Schemas shared) {
        definition = definition.withSchemas(
                definition.schemas().stream().map(shared::share).toList());
    }

    void markInstalled(int schemas) {
        Home old = home();
        home = new Home(old.base(), old.published(), Math.max(schemas, old.installedSchemas()), old.dropped());
    }

    /** See {@link Mending}. */
    void assumePublished(int tablet, long through) {
        Home old = home();
        var published = new ArrayList<>(old.published());
        published.set(tablet, Math.max(through, published.get(tablet)));
        home = new Home(old.base(), List.copyOf(published), old.installedSchemas(), old.dropped());
    }

    /** See {@link Mending}. */
    void skipSequences(long count) {
        Home old = home();
        home = new Home(old.base().skipping(count), old.published(), old.installedSchemas(), old.dropped());
    }

    void drop() {
        Home old = home();
        home = new Home(old.base(), old.published(), old.installedSchemas(), true);
        generations.discard();
    }

    void remove() {
        removed = true;
        generations.discard();
    }

    /** Rule R9: valid only on the current parent, for whole merges that directly follow the parent's. */
    boolean publish(LogRecord.Published record, Schemas shared) {
        Home old = home();
        if (!old.base().metadataKey().equals(record.parent())) {
            return false;
        }
        var published = new ArrayList<>(old.published());
        for (LogRecord.Span span : record.added()) {
            if (span.from() != published.get(span.tablet()) + 1
                    || (span.tablet() == 0
                            && generations.merges().stream()
                                    .map(LogRecord.Span::of)
                                    .noneMatch(span::equals))) {
                return false;
            }
            published.set(span.tablet(), span.to());
        }
        if (record.schema() != null) {
            addSchema(shared.share(record.schema()));
        }
        int installed = definition.tablets() == 1 ? definition.schemas().size() : old.installedSchemas();
        home = new Home(record.base(), List.copyOf(published), installed, false);
        generations.retire(published.getFirst());
        return true;
    }

    @Override
    public String toString() {
        return definition.tablets() == 1 ? ref.table().toString() : ref.table() + " tablet " + ref.index();
    }
}
