package io.tidewater.core.shard.state;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableRules;
import io.tidewater.api.wire.AppendKind;
import io.tidewater.api.wire.Call;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.SavedKey;
import io.tidewater.core.format.record.SavedMerge;
import io.tidewater.core.format.record.SavedPrimaryKey;
import io.tidewater.core.format.record.SavedRules;
import io.tidewater.core.format.record.StagedBatch;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.format.snapshot.SavedCut;
import io.tidewater.core.format.snapshot.SavedGeneration;
import io.tidewater.core.format.snapshot.SavedTablet;
import io.tidewater.core.format.snapshot.SavedTransaction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One table's part of one shard. Tablets compare by identity, so a table made again under its name is another. */
public final class Tablet {
    /** That of {@link ShardState#tablets}. */
    static final Comparator<Tablet> MANIFEST_ORDER = Comparator.comparingLong(tablet -> tablet.place);

    /** {@link WriterTokens} have room for five times as many. */
    private static final long FIRST_TOKENS = 100_000_000;

    private final TabletRef ref;
    private final Streams streams;
    private final PostKeys keys;
    private final Transactions transactions;
    private final StagedParts staged;
    private final Generations generations;
    private final Cuts cuts;
    private TableDefinition definition;
    private @Nullable Home home;
    private @Nullable FormerSchemas formerSchemas;
    private @Nullable RuleChanges ruleChanges;
    private GenerationNumbering numbering = GenerationNumbering.FIRST;
    private long place;
    private boolean removed;

    /** Whether it is removed, or its home is dropped. Every append asks, and the home is one more object to fetch. */
    private boolean dropped;

    // Kept by ActiveTablets. They lie here so that an append needs no look-up.
    ActiveTablets.@Nullable Meter meter;
    long lastWriteMillis;

    /** Kept by {@link KnownStreams}. */
    boolean hasKnownStreams;

    Tablet(
            TableDefinition definition,
            int index,
            Streams streams,
            List<SavedKey> keys,
            List<SavedTransaction> transactions,
            List<StagedBatch> staged,
            Generations generations,
            List<SavedCut> cuts,
            @Nullable Home home) {
        this.ref = new TabletRef(definition.name(), definition.id(), index);
        this.definition = definition;
        this.streams = streams;
        this.keys = new PostKeys(keys);
        this.transactions = new Transactions(definition.name(), transactions);
        this.staged = new StagedParts(staged);
        this.generations = generations;
        this.cuts = new Cuts(home != null, cuts);
        this.home = home;
        this.dropped = home != null && home.dropped();
    }

    /**
     * A late copy of its creation can make a table again that a loss took without trace. Its tokens and tickets must differ
     * from the lost one's, so they start from the shard's incarnation, which all of a table's tablets are made in.
     */
    static Tablet empty(
            TableDefinition definition,
            int index,
            long incarnation,
            PackReferences packReferences,
            @Nullable Home home) {
        var tablet = new Tablet(
                definition,
                index,
                new Streams(List.of(), List.of(), incarnation % FIRST_TOKENS),
                List.of(),
                List.of(),
                List.of(),
                new Generations(packReferences, 0, List.of(), List.of(), 1),
                List.of(),
                home);
        tablet.renumber(GenerationNumbering.firstIn(incarnation));
        return tablet;
    }

    static Tablet restore(SavedTablet saved, List<Schema> allSchemas, PackReferences packReferences) {
        var definition = new TableDefinition(
                saved.table(),
                saved.tableId(),
                saved.tablets(),
                saved.schemas().stream().map(allSchemas::get).toList(),
                saved.partitionBy(),
                saved.folderSalt(),
                SavedRules.restore(saved.rules()),
                SavedPrimaryKey.restore(saved.primaryKey()));
        var generations = new Generations(
                packReferences,
                saved.retiredThrough(),
                saved.merges().stream().map(SavedMerge::restore).toList(),
                saved.generations().stream().map(SavedGeneration::restore).toList(),
                saved.openGeneration());
        var tablet = new Tablet(
                definition,
                saved.index(),
                new Streams(saved.streams(), saved.formerWriters(), saved.lastToken()),
                saved.keys(),
                saved.transactions(),
                saved.staged(),
                generations,
                saved.cuts(),
                saved.home() == null ? null : Home.restore(saved.home()));
        tablet.lastWriteMillis = Objects.requireNonNullElse(saved.lastWriteMillis(), 0L);
        Stream.ofNullable(saved.committed()).flatMap(List::stream).forEach(tablet.staged::remember);
        if (saved.ticketBase() != null) {
            tablet.renumber(new GenerationNumbering(saved.ticketBase()));
        }
        return tablet;
    }

    /** Adds its schemas to {@code schemaIndexes}, unless they are there. */
    public SavedTablet save(Map<Schema, Integer> schemaIndexes, List<Generation> unmerged) {
        List<Integer> schemas = definition.schemas().stream()
                .map(schema -> schemaIndexes.computeIfAbsent(schema, _ -> schemaIndexes.size()))
                .toList();
        return new SavedTablet(
                definition.name(),
                definition.id(),
                index(),
                definition.tablets(),
                schemas,
                definition.partitionBy(),
                definition.folderSalt(),
                SavedRules.of(definition.rules()),
                SavedPrimaryKey.of(definition.primaryKey()),
                home == null ? null : home.save(),
                streams.entries(),
                streams.formerWriters(),
                streams.lastToken(),
                keys.entries(),
                transactions.entries(),
                staged.batches(),
                staged.committed(),
                generations.retiredThrough(),
                SavedMerge.ofAll(generations.merges()),
                unmerged.stream().map(SavedGeneration::of).toList(),
                generations.open(),
                cuts.entries(),
                numbering.equals(GenerationNumbering.FIRST) ? null : numbering.base(),
                lastWriteMillis());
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

    public FormerSchemas formerSchemas() {
        if (formerSchemas == null) {
            formerSchemas = new FormerSchemas(definition);
        }
        return formerSchemas;
    }

    public RuleChanges ruleChanges() {
        if (ruleChanges == null) {
            ruleChanges = new RuleChanges(definition.rules());
        }
        return ruleChanges;
    }

    public Streams streams() {
        return streams;
    }

    public PostKeys keys() {
        return keys;
    }

    /** Only a home has any. */
    public Transactions transactions() {
        return transactions;
    }

    public StagedParts staged() {
        return staged;
    }

    /** If the append's place is taken, the schema in which it can be compared with what is there. A post's own node sees to that. */
    public OptionalInt schemaOfFirstCopy(Call.Append append, RecentBatches recent) {
        return switch (append.kind()) {
            case AppendKind.Batch batch -> streams.schemaOfFirstCopy(batch.stream(), batch.offset(), recent);
            case AppendKind.Commit commit -> transactions.schemaOfFirstCopy(commit, append.schemaId());
            case AppendKind.PartBatch part -> staged.schemaOfFirstCopy(part.partId(), (int) part.index());
            case AppendKind.Post _ -> OptionalInt.empty();
        };
    }

    /** About how much memory it keeps for its writers, besides rows. */
    long writerBytes() {
        return streams.sizeBytes()
                + keys.sizeBytes()
                + transactions.sizeBytes()
                + staged.sizeBytes()
                + staged.committedBytes();
    }

    public Generations generations() {
        return generations;
    }

    /** When its log last stored rows, if that is known. */
    public @Nullable Long lastWriteMillis() {
        return lastWriteMillis == 0 ? null : lastWriteMillis;
    }

    /** An idle tablet has none. */
    public ActiveTablets.@Nullable Meter meter() {
        return meter;
    }

    public Cuts cuts() {
        return cuts;
    }

    public GenerationNumbering numbering() {
        return numbering;
    }

    public boolean isHome() {
        return home != null;
    }

    public Home home() {
        return Objects.requireNonNull(home, "not the home tablet");
    }

    public boolean isDropped() {
        return dropped;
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
        formerSchemas = null;
    }

    void adoptRules(TableRules rules) {
        if (rules.revision() > definition.rules().revision()) {
            ruleChanges().follow(rules);
            definition = definition.withRules(rules);
        }
    }

    /** Swaps the schemas for the shard's own copies. */
    void shareSchemas(Schemas shared) {
        definition = definition.withSchemas(
                definition.schemas().stream().map(shared::share).toList());
    }

    void cut(LogRecord.MakeCut cut, long atMillis) {
        cuts.make(cut, generations, definition.tablets(), atMillis);
        if (home != null) {
            cuts.settle(home.published());
        }
    }

    void place(LogRecord.Placed placed) {
        cuts.place(placed, home().published());
        cuts.settle(home().published());
    }

    void markInstalled(int schemas) {
        Home old = home();
        home = new Home(old.base(), old.published(), Math.max(schemas, old.installedSchemas()), old.dropped());
    }

    /** See {@link Reconciler}. */
    void renumber(GenerationNumbering next) {
        numbering = next;
    }

    /** See {@link Reconciler}. */
    void branchTimeline(long nowMillis) {
        BaseTable base = home().base();
        rebase(base.on(base.timeline().branched(definition, nowMillis)));
    }

    /** See {@link Reconciler}. */
    void rebase(BaseTable base) {
        Home old = home();
        home = new Home(base, old.published(), old.installedSchemas(), old.dropped());
    }

    void drop() {
        Home old = home();
        home = new Home(old.base(), old.published(), old.installedSchemas(), true);
        dropped = true;
        generations.discard();
    }

    void placeAt(long placeInManifest) {
        place = placeInManifest;
    }

    /** Whether the shard's state has let go of it. A home stays for a while after its table is dropped. */
    public boolean isRemoved() {
        return removed;
    }

    void remove() {
        removed = true;
        dropped = true;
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
        if (record.rules() != null) {
            adoptRules(SavedRules.restore(record.rules()));
        }
        int installed = definition.tablets() == 1 ? definition.schemas().size() : old.installedSchemas();
        home = new Home(record.base().restore(), List.copyOf(published), installed, false);
        generations.retire(published.getFirst());
        cuts.follow(record);
        cuts.settle(published);
        return true;
    }

    @Override
    public String toString() {
        return definition.tablets() == 1 ? ref.table().toString() : ref.table() + " tablet " + ref.index();
    }
}
