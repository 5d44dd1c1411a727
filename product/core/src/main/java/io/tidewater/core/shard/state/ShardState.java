package io.tidewater.core.shard.state;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.NamespaceRules;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.Chain;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.format.record.FlatRecords;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.RepairFences;
import io.tidewater.core.format.record.SavedNamespace;
import io.tidewater.core.format.record.StreamLabel;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.format.snapshot.InheritedPacks;
import io.tidewater.core.format.snapshot.SavedTablet;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.log.ClaimHistory;
import io.tidewater.core.log.LogState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The state that a shard's log gives. {@link #apply} is the only way to change it, reads no clock, and is the same for
 * the owner and for a replay (rule R1). It applies the records that concern the whole shard or make and remove tablets, and leaves the
 * others to {@link TabletRecords}. One thread at a time may use it.
 */
public final class ShardState implements LogState {
    /** A tombstone stops a late copy of a creation. The owner moves older ones to the store. */
    public static final int MOST_TOMBSTONES = 10_000;

    private static final int TOMBSTONE_BYTES = 128;
    private static final int TABLET_BYTES = 700;

    /** Every record looks one up, and the generated methods are slow until the JVM has fully compiled them. */
    private record Key(TableName table, int index) {
        @Override
        public boolean equals(@Nullable Object object) {
            return object instanceof Key other
                    && index == other.index
                    && table.name().equals(other.table.name())
                    && table.namespace().equals(other.table.namespace());
        }

        @Override
        public int hashCode() {
            return 31 * (31 * table.namespace().hashCode() + table.name().hashCode()) + index;
        }
    }

    private final ShardId shard;
    private final long incarnation;
    private final Map<Key, Tablet> tablets = new LinkedHashMap<>();
    private final TableNames names = new TableNames();
    private final Map<String, SavedNamespace> namespaces = new LinkedHashMap<>();
    private final Map<String, RuleChanges> ruleChanges = new HashMap<>();
    private final ActiveTablets active = new ActiveTablets();
    private final RecentBatches recent = new RecentBatches();
    private final KnownStreams knownStreams = new KnownStreams(this::find);
    private final Schemas schemas = new Schemas();
    private final LinkedHashSet<String> tombstones;
    private final List<Long> fences;
    private final ClaimHistory claimHistory;
    private final List<InheritedPacks> inheritedPacks;
    private final Garbage garbage;
    private final PackReferences packReferences;
    private final UploadLedger ledger;
    private final TabletRecords tabletRecords;
    private final List<Tablet> lastChanged = new ArrayList<>();
    private final List<Tablet> lastGrown = new ArrayList<>();
    private Chain chain;
    private long position;
    private long epoch;
    private long writtenAtMillis;
    private long rowlessFrom;
    private @Nullable Long promisedUntilMillis;
    private LogRecord.@Nullable Claim claim;
    private boolean split;

    /** Whether it has forgotten tablets, and so lacks the garbage that they make. */
    private boolean partial;

    private @Nullable Long quota;
    private long writerBytes;
    private long tabletsAdded;
    private long namespaceChanges;

    public ShardState(Snapshot saved) {
        this(saved, new SlabPool());
    }

    public ShardState(Snapshot saved, SlabPool slabs) {
        shard = saved.shard();
        incarnation = saved.incarnation();
        position = saved.position();
        epoch = saved.epoch();
        writtenAtMillis = saved.writtenAtMillis();
        promisedUntilMillis = saved.promisedUntilMillis();
        claim = saved.claim();
        split = saved.split();
        quota = saved.quota();
        tombstones = new LinkedHashSet<>(saved.tombstones());
        fences = new ArrayList<>(saved.fences());
        chain = saved.chain();
        claimHistory = new ClaimHistory(saved.lineage());
        inheritedPacks = new ArrayList<>(saved.inheritedPacks());
        garbage = new Garbage(saved.garbagePacks(), saved.garbageFiles());
        ledger = new UploadLedger(saved.uploads());
        packReferences = new PackReferences(shard, garbage, slabs);
        tabletRecords = new TabletRecords(this, schemas);
        saved.packs().forEach(packReferences::add);
        saved.tablets().forEach(tablet -> add(Tablet.restore(tablet, saved.schemas(), packReferences)));
        saved.packs().forEach(packReferences::dropIfUnused);
        saved.namespaces().forEach(this::rule);
    }

    @Override
    public Snapshot snapshot() {
        return snapshotWith(Generations::unmerged);
    }

    /** The same as {@link Snapshot#withoutRows}, but it reads no rows. */
    public Snapshot snapshotWithoutRows() {
        return snapshotWith(Generations::unmergedWithoutRows);
    }

    private Snapshot snapshotWith(Function<Generations, List<Generation>> unmerged) {
        var indexes = new LinkedHashMap<Schema, Integer>();
        List<SavedTablet> saved = tablets.values().stream()
                .map(tablet -> tablet.save(indexes, unmerged.apply(tablet.generations())))
                .toList();
        return new Snapshot(
                shard,
                position,
                epoch,
                incarnation,
                claim,
                split,
                writtenAtMillis,
                promisedUntilMillis,
                quota,
                List.copyOf(fences),
                chain,
                claimHistory.links(),
                List.copyOf(tombstones),
                List.copyOf(inheritedPacks),
                ledger.epochs(),
                garbage.packs(),
                garbage.files(),
                packReferences.packs(),
                List.copyOf(indexes.keySet()),
                saved,
                List.copyOf(namespaces.values()));
    }

    @Override
    public List<Outcome> apply(LogObject object) {
        if (!isContinuedBy(object)) {
            throw new IllegalStateException("shard " + shard + " at position " + position + ", epoch " + epoch
                    + " cannot apply position " + object.position() + ", epoch " + object.epoch());
        }
        boolean moves = isMovedBy(object);
        lastChanged.clear();
        lastGrown.clear();
        position = object.position();
        epoch = object.epoch();
        writtenAtMillis = object.writtenAtMillis();
        if (object.retentionMillis() != null) {
            promisedUntilMillis = Math.max(promisedUntilMillis(), writtenAtMillis + object.retentionMillis());
        }
        if (object.next() != null) {
            chain = chain.then(object.placeAfter());
        }
        if (moves) {
            fences.add(position);
            return List.of(Outcome.DONE);
        }

        tabletRecords.begin(object);
        var outcomes = new ArrayList<Outcome>(object.records().size());
        if (object.records() instanceof FlatRecords flat) {
            applyFlat(flat, outcomes);
        } else {
            object.records().forEach(record -> outcomes.add(applyAndNoteRows(record)));
        }
        knownStreams.tidy();
        return outcomes;
    }

    /** The same as applying each record of the list, but it parses only the names that are new, and copies only the rows that it keeps. */
    private void applyFlat(FlatRecords flat, List<Outcome> outcomes) {
        var streams = new KnownStreams.@Nullable Known[flat.labels()];
        int entry = 0;
        for (int other = 0; other <= flat.others().size(); other++) {
            for (int end = flat.entriesBefore(other); entry < end; entry++) {
                outcomes.add(applyEntry(flat, entry, streams));
            }
            if (other < flat.others().size()) {
                outcomes.add(applyAndNoteRows(flat.others().get(other)));
            }
        }
    }

    /** @param streams what the object's labels have been found to mean so far, which a record since may have changed */
    private Outcome applyEntry(FlatRecords flat, int entry, KnownStreams.@Nullable Known[] streams) {
        int number = flat.streamOf(entry);
        KnownStreams.Known known = streams[number];
        if (known == null || known.tablet().isDropped()) {
            known = knownStreams.find(flat, number);
            streams[number] = known;
        }
        if (known == null) {
            StreamLabel label = flat.label(number);
            return applyAndNoteRows(flat.headOf(entry, label.tablet(), label.stream()));
        }
        Tablet tablet = known.tablet();
        LogRecord.Append head = flat.headOf(entry, tablet.ref(), known.stream());
        ByteBuffer batch = flat.batchOf(entry);
        (onlyGrows(head, tablet) ? lastGrown : lastChanged).add(tablet);
        rowlessFrom = Math.max(rowlessFrom, rowlessAfter(head));
        long before = tablet.streams().entryBytes();
        Outcome outcome = tabletRecords.append(head, batch, tablet);
        writerBytes += tablet.streams().entryBytes() - before;
        return outcome;
    }

    private Outcome applyAndNoteRows(LogRecord record) {
        Outcome outcome = apply(record);
        rowlessFrom = Math.max(rowlessFrom, rowlessAfter(record));
        return outcome;
    }

    /**
     * A trim keeps the object at its snapshot's position, which a replay does not read. So the records by which rows leave memory
     * count too: they also follow the rows in a split's snapshots.
     */
    private long rowlessAfter(LogRecord record) {
        return switch (record) {
            case LogRecord.Append append -> append.rows() > 0 ? position + 1 : 0;
            // A merge has the least and greatest values of its files.
            case LogRecord.Merged _ -> position + 1;
            case LogRecord.Packed _, LogRecord.Retired _, LogRecord.Published _, LogRecord.Remove _ -> position;
            default -> 0;
        };
    }

    private Outcome apply(LogRecord record) {
        switch (record) {
            case LogRecord.OfTablet ofTablet -> {
                Tablet tablet = find(ofTablet.tablet());
                if (tablet == null) {
                    return noSuchTable(ofTablet.tablet());
                }
                (onlyGrows(record, tablet) ? lastGrown : lastChanged).add(tablet);
                long before = tablet.writerBytes();
                Outcome outcome = tabletRecords.apply(ofTablet, tablet);
                writerBytes += tablet.writerBytes() - before;
                return outcome;
            }
            case LogRecord.Create create -> {
                return create(create);
            }
            case LogRecord.Install install -> {
                if (!tombstones.contains(install.definition().id())) {
                    install(install);
                }
            }
            case LogRecord.Reinstall again ->
                install(again.definition().restore(), again.index(), again.firstSchemaId());
            case LogRecord.Remove remove -> remove(remove);
            case LogRecord.Fence fence -> fence(fence);
            case LogRecord.Packed packed -> pack(packed);
            case LogRecord.Filed filed -> {
                if (!partial) {
                    garbage.apply(filed);
                }
            }
            case LogRecord.Creating creating -> ledger.apply(creating);
            case LogRecord.Swept swept -> ledger.apply(swept);
            case LogRecord.Ruled ruled -> rule(ruled.namespace());
            case LogRecord.Released released -> release(released.ancestor());
            case LogRecord.Quota next -> quota = next.bytes();
        }
        return Outcome.DONE;
    }

    private Outcome create(LogRecord.Create create) {
        TableDefinition definition = create.definition().restore();
        if (tombstones.contains(definition.id())) {
            return wasDropped(definition);
        }
        if (named(definition.name(), 0) == null) {
            var home = new Home(
                    create.base().restore(),
                    Collections.nCopies(definition.tablets(), 0L),
                    definition.tablets() == 1 ? 1 : 0,
                    false);
            add(Tablet.empty(definition, 0, incarnation, packReferences, home));
            ledger.commit(create.upload());
        }
        return Outcome.DONE;
    }

    /** A tablet that is still here has not been removed, so a tombstone with its id is another table's. */
    private void install(LogRecord.Install install) {
        TableDefinition definition = install.definition().restore();
        if (!tombstones.contains(definition.id()) || named(definition.name(), install.index()) != null) {
            install(definition, install.index(), install.firstSchemaId());
        }
    }

    /** A home keeps a dropped table's name until every tablet is removed, so no other table can be in the way. */
    void install(TableDefinition definition, int index, int first) {
        Tablet tablet = named(definition.name(), index);
        if (tablet == null && first == 0) {
            add(Tablet.empty(definition, index, incarnation, packReferences, null));
        } else if (tablet != null && tablet.definition().id().equals(definition.id())) {
            for (int i = tablet.definition().schemas().size() - first;
                    i >= 0 && i < definition.schemas().size();
                    i++) {
                tablet.addSchema(schemas.share(definition.schemas().get(i)));
            }
            if (tablet.definition().schemaId() == first + definition.schemaId()) {
                tablet.adoptRules(definition.rules());
            }
        }
    }

    void remove(LogRecord.Remove remove) {
        tombstones.add(remove.tableId());
        while (tombstones.size() > MOST_TOMBSTONES) {
            tombstones.removeFirst();
        }
        Tablet tablet = named(remove.table(), remove.index());
        if (tablet != null && tablet.definition().id().equals(remove.tableId())) {
            lastChanged.add(tablet);
            tablet.remove();
            knownStreams.noteRemoved(tablet);
            tablet.definition().schemas().forEach(schemas::release);
            writerBytes -= tablet.writerBytes();
            remove.files().forEach(garbage::addFile);
            ledger.tabletRemoved(TableFolders.of(tablet.definition()));
            tablets.remove(new Key(remove.table(), remove.index()));
            if (tablet.isHome()) {
                names.remove(remove.table());
            }
        }
    }

    /** For {@link Reconciler}: no ticket that was sealed after the present position is of this history. */
    void disownLaterPositions(long nextIncarnation) {
        claimHistory.add(position + 1, RepairFences.AFTER_A_LOSS, nextIncarnation);
    }

    /** Whether the last loss was accepted when the log had reached this position. */
    public boolean wasRepairedAfter(long earlier) {
        return claimHistory.hasAfter(earlier, RepairFences.AFTER_A_LOSS, incarnation);
    }

    /** For a reader that follows only some tables, and stores nothing of this state. */
    public void forgetTablesBut(Set<TableName> wanted) {
        partial = true;
        for (Tablet tablet : List.copyOf(tablets.values())) {
            if (!wanted.contains(tablet.ref().table())) {
                tablet.remove();
                knownStreams.noteRemoved(tablet);
                tablets.remove(new Key(tablet.ref().table(), tablet.index()));
            }
        }
    }

    private void fence(LogRecord.Fence fence) {
        fences.add(position);
        ledger.endEpoch(writtenAtMillis, !tablets.isEmpty());
        switch (fence) {
            case LogRecord.Claim next -> {
                claim = next;
                claimHistory.add(position, next, writtenAtMillis);
                ledger.beginEpoch(Keys.uploadsOf(shard, epoch));
            }
            case LogRecord.Split _ -> {
                split = true;
                inheritedPacks.add(new InheritedPacks(
                        shard,
                        position,
                        List.copyOf(fences),
                        chain,
                        packReferences.packs().stream()
                                .filter(packReferences::owns)
                                .map(Snapshot.Pack::key)
                                .toList()));
            }
        }
    }

    private void pack(LogRecord.Packed packed) {
        var pack = new Snapshot.Pack(packed.key(), packed.sizeBytes());
        ledger.commit(packed.upload());
        packReferences.add(pack);
        for (LogRecord.PackEntry entry : packed.entries()) {
            Tablet tablet = find(entry.tablet());
            if (tablet != null) {
                tablet.generations()
                        .pack(
                                entry.generation(),
                                new Generation.PackRange(pack.key(), entry.offset(), entry.length()),
                                packed);
            }
        }
        packReferences.dropIfUnused(pack);
    }

    private void rule(SavedNamespace next) {
        ruleChangesOf(next.name())
                .follow(namespaces
                        .merge(next.name(), next, (old, _) -> next.replaces(old) ? next : old)
                        .restore());
        namespaceChanges++;
    }

    private void release(String ancestor) {
        for (InheritedPacks inherited : List.copyOf(inheritedPacks)) {
            if (inherited.ancestor().name().equals(ancestor)) {
                inherited.packs().forEach(garbage::addPack);
                inheritedPacks.remove(inherited);
            }
        }
    }

    private void add(Tablet tablet) {
        lastChanged.add(tablet);
        tablet.placeAt(tabletsAdded++);
        tablet.shareSchemas(schemas);
        active.includeIfPending(tablet);
        writerBytes += tablet.writerBytes();
        tablets.put(new Key(tablet.definition().name(), tablet.index()), tablet);
        if (tablet.isHome() && !tablet.isDropped()) {
            names.add(tablet.ref().table());
        }
    }

    public static Outcome.Refused wasDropped(TableDefinition table) {
        return new Outcome.Refused(
                ErrorCode.NO_SUCH_TABLE,
                "cannot create \"" + table.name() + "\": a table with id " + table.id()
                        + " has been dropped, and a new table needs a new id");
    }

    public static Outcome.Refused noSuchTable(TabletRef ref) {
        String which = ref.tableId() == null
                ? ""
                : " with id " + ref.tableId() + (ref.index() == 0 ? "" : " and a tablet " + ref.index());
        return new Outcome.Refused(ErrorCode.NO_SUCH_TABLE, "no table \"" + ref.table() + "\"" + which);
    }

    /** The tablet, unless its table has been dropped. */
    public @Nullable Tablet find(TabletRef ref) {
        Tablet tablet = named(ref.table(), ref.index());
        boolean wanted = tablet != null
                && !tablet.isDropped()
                && (ref.tableId() == null
                        || ref.tableId().equals(tablet.definition().id()));
        return wanted ? tablet : null;
    }

    /** The tablet that holds this name, even if its drop is under way. */
    public @Nullable Tablet named(TableName table, int index) {
        return tablets.get(new Key(table, index));
    }

    public ActiveTablets active() {
        return active;
    }

    /** Those that have ever had rules, by name. */
    public Map<String, SavedNamespace> namespaces() {
        return Collections.unmodifiableMap(namespaces);
    }

    public NamespaceRules rulesOf(String namespace) {
        SavedNamespace saved = namespaces.get(namespace);
        return saved == null ? NamespaceRules.none(namespace) : saved.restore();
    }

    public RuleChanges ruleChangesOf(String namespace) {
        return ruleChanges.computeIfAbsent(namespace, _ -> new RuleChanges(NamespaceRules.none(namespace)));
    }

    /** It rises whenever {@link #namespaces} may have changed. */
    public long namespaceChanges() {
        return namespaceChanges;
    }

    public TableNames names() {
        return names;
    }

    public Collection<Tablet> tablets() {
        return Collections.unmodifiableCollection(tablets.values());
    }

    /** The tablets whose open generation had rows already, once for each stream's batch that the last object had for them. */
    public List<Tablet> lastGrown() {
        return Collections.unmodifiableList(lastGrown);
    }

    private static boolean onlyGrows(LogRecord record, Tablet tablet) {
        return record instanceof LogRecord.Append append
                && !append.commit()
                && tablet.generations().openBytes() > 0;
    }

    /** The tablets that it added, removed or had any other record of, some more than once. A pack changes none. */
    public List<Tablet> lastChanged() {
        return Collections.unmodifiableList(lastChanged);
    }

    public boolean hasTombstone(String tableId) {
        return tombstones.contains(tableId);
    }

    /** Oldest first. */
    public SequencedSet<String> tombstones() {
        return Collections.unmodifiableSequencedSet(tombstones);
    }

    @Override
    public ShardId shard() {
        return shard;
    }

    @Override
    public long position() {
        return position;
    }

    /** Names this state, as no state after a restore will be named. See {@link ClaimHistory}. */
    public @Nullable String origin() {
        return claimHistory.originAt(position);
    }

    public boolean descendsFrom(String origin) {
        return claimHistory.includes(origin, position);
    }

    @Override
    public long incarnation() {
        return incarnation;
    }

    @Override
    public long epoch() {
        return epoch;
    }

    @Override
    public long writtenAtMillis() {
        return writtenAtMillis;
    }

    @Override
    public List<Long> fences() {
        return List.copyOf(fences);
    }

    @Override
    public Chain chain() {
        return chain;
    }

    /** The log may hold rows, even refused or removed ones, until it has a snapshot at this position or a later one. */
    public long rowlessFrom() {
        return rowlessFrom;
    }

    /** No receipt that any owner has given so far lasts longer, whatever that owner's clock and settings were. */
    public long promisedUntilMillis() {
        return promisedUntilMillis == null ? 0 : promisedUntilMillis;
    }

    /** The rows that appends have added since this was read from its snapshot. A repeat adds none. */
    public long rowsAdded() {
        return tabletRecords.rowsAdded();
    }

    @Override
    public LogRecord.@Nullable Claim claim() {
        return claim;
    }

    @Override
    public boolean endsWithFence() {
        return !fences.isEmpty() && fences.getLast() == position;
    }

    @Override
    public boolean isSplit() {
        return split;
    }

    public List<InheritedPacks> inheritedPacks() {
        return List.copyOf(inheritedPacks);
    }

    @Override
    public boolean lacksRows() {
        return tablets.values().stream().anyMatch(tablet -> tablet.generations().lacksRows());
    }

    @Override
    public long loggedBytes() {
        return packReferences.loggedBytes();
    }

    @Override
    public List<Snapshot.Pack> packs() {
        return packReferences.packs();
    }

    public Garbage garbage() {
        return garbage;
    }

    public PackReferences packReferences() {
        return packReferences;
    }

    public UploadLedger ledger() {
        return ledger;
    }

    public RecentBatches recentBatches() {
        return recent;
    }

    /** About how much memory its tablets, schemas, writers and tombstones take. Rows are counted by {@link #packReferences}. */
    public long stateBytes() {
        return (long) TABLET_BYTES * tablets.size()
                + schemas.sizeBytes()
                + writerBytes
                + (long) TOMBSTONE_BYTES * tombstones.size();
    }

    /** How large a tablet's streams, or a table's schemas, may grow for now. */
    public long quotaBytes() {
        return quota == null ? Long.MAX_VALUE : quota;
    }

    /** Whether a table that has these schemas may have another, or with none whether one may be created. */
    public boolean hasRoomAfter(List<Schema> had) {
        return quota == null
                || had.stream()
                                .mapToLong(schema -> Schemas.sizeOf(schema.fields()))
                                .sum()
                        < quota;
    }
}
