package io.tidewater.core.shard.state;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.Chain;
import io.tidewater.core.format.Segment;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.SavedNamespace;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.format.snapshot.SavedTransaction;
import io.tidewater.core.format.snapshot.Snapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the states of a cluster's shards agree again after some have lost the end of their logs. It is the one change to a
 * shard's state that is no record. Each tablet is fitted to facts of the others that repairing leaves alone, so it can be done
 * again when only some of its results were stored.
 */
public final class Reconciler {
    /** Positions, epochs and tokens leap by this, so that none that the lost part gave out is given out again. */
    public static final long LEAP = 1_000_000;

    /** 2025 began. At 250 positions a second, a key's 12 digits last for over a century from then. */
    private static final long FIRST_MILLIS = 1_735_689_600_000L;

    private static final long MILLIS_PER_POSITION = 4;
    private static final long HIGHEST_BY_CLOCK = 900_000_000_000L;

    private final List<ShardState> manifests;
    private final Set<ShardId> woundBack;
    private final long nowMillis;
    private final Map<ShardId, Garbage> earlierGarbage = new HashMap<>();
    private final Set<String> packsInUse = new HashSet<>();
    private final Set<TableName> vanished = new TreeSet<>();
    private final Set<TableName> holed = new TreeSet<>();
    private final Set<TableName> ahead = new TreeSet<>();
    private final Set<TabletRef> lackingOffsets = new HashSet<>();
    private final SortedMap<TableName, Retention.ByName> retentions = new TreeMap<>();
    private final Map<Tablet, TableDefinition> formerDefinitions = new LinkedHashMap<>();

    /** Changes the manifests, of which those of the {@code woundBack} shards may lack their ends. */
    public Reconciler(List<ShardState> manifests, Set<ShardId> woundBack, long nowMillis) {
        this.manifests = manifests;
        this.woundBack = woundBack;
        this.nowMillis = nowMillis;
        for (ShardState state : manifests) {
            Garbage garbage = state.garbage();
            earlierGarbage.put(state.shard(), new Garbage(garbage.packs(), garbage.files()));
            state.packReferences().packs().forEach(pack -> packsInUse.add(pack.key()));
            state.tablets().forEach(this::forgetMissingRows);
            // Generations and stamps may now be given out again, on the other side of a cut.
            state.tablets().forEach(tablet -> tablet.cuts().forgetAll());
        }
        List<Tablet> homes = manifests.stream()
                .flatMap(state -> state.tablets().stream())
                .filter(tablet -> tablet.isHome() && !tablet.isDropped())
                .toList();
        homes.forEach(this::stopWritersOfATornRestore);
        manifests.forEach(this::matchHomes);
        homes.forEach(this::level);
        manifests.stream()
                .filter(state -> woundBack.contains(state.shard()))
                .flatMap(state -> state.tablets().stream())
                .forEach(tablet -> {
                    fenceWriters(tablet);
                    turnOffRetention(tablet);
                });
    }

    /** The lost part of the log may have turned it off or made it longer, and rows may have been stored since that it would remove. */
    private void turnOffRetention(Tablet tablet) {
        TableDefinition table = tablet.definition();
        Retention retention = table.rules().retention();
        if (tablet.isHome() && !tablet.isDropped() && retention != null) {
            retentions.put(table.name(), retention.namedIn(table.schema()));
            tablet.adoptRules(table.revised(table.rules().withRetention(null)).rules());
        }
    }

    /** The lost part of the log may have committed a staged part or let go of it, and its files may be gone since. */
    private static void fenceWriters(Tablet tablet) {
        tablet.streams().replaceTokens(LEAP);
        tablet.transactions().replaceAll(entry -> entry.heldBy(0));
        tablet.staged().forgetAll();
    }

    /** The shards of a whole cluster that lack something which another's tablet shows that they had logged. Changes nothing. */
    public static Set<ShardId> behindOthers(List<ShardState> manifests) {
        var behind = new HashSet<ShardId>();
        for (ShardState state : manifests) {
            for (Tablet tablet : state.tablets()) {
                TableDefinition table = tablet.definition();
                if (tablet.isHome() && !tablet.isDropped()) {
                    for (int index = 1; index < table.tablets(); index++) {
                        ShardState holder = holderOf(manifests, table, index);
                        Tablet away = tabletOf(holder, table, index);
                        if (lacksWhatItsHomeHas(holder, away, tablet.home(), table, index)) {
                            behind.add(holder.shard());
                        } else if (hasWhatItsHomeLacks(
                                away, tablet.home().published().get(index), table)) {
                            behind.add(state.shard());
                        }
                    }
                } else if (tabletOf(holderOf(manifests, table, 0), table, 0) == null) {
                    ShardState first = holderOf(manifests, table, 0);
                    behind.add((first.hasTombstone(table.id()) ? state : first).shard());
                }
            }
        }
        return behind;
    }

    private static boolean lacksWhatItsHomeHas(
            ShardState holder, @Nullable Tablet away, Home home, TableDefinition table, int index) {
        long published = home.published().get(index);
        return away == null
                ? (published > 0 || home.installedSchemas() > 0) && !holder.hasTombstone(table.id())
                : published > away.generations().mergedThrough()
                        || (away.definition().rules().restoring() != null
                                && table.rules().restoring() == null
                                && home.installedSchemas() == table.schemas().size());
    }

    /** That is a drop, a version or a schema. */
    private static boolean hasWhatItsHomeLacks(@Nullable Tablet away, long published, TableDefinition table) {
        return away == null
                ? published > 0
                : away.generations().retiredThrough() > published
                        || away.definition().schemaId() > table.schemaId();
    }

    private static @Nullable Tablet tabletOf(ShardState holder, TableDefinition table, int index) {
        Tablet named = holder.named(table.name(), index);
        return named != null && named.definition().id().equals(table.id()) ? named : null;
    }

    /** Whether the shard has been repaired at some time, which no count of ordinary claims explains. */
    public static boolean wasRepaired(ShardState state) {
        return state.epoch() >= LEAP;
    }

    /** The tables of which only some tablets were left. */
    public Set<TableName> vanished() {
        return vanished;
    }

    /** The tables that have lost rows which their streams' offsets count. Those streams are stopped. */
    public Set<TableName> holed() {
        return holed;
    }

    /** The tables that hold rows which their streams' offsets do not count. Those streams are stopped. */
    public Set<TableName> ahead() {
        return ahead;
    }

    /** The retentions that have been turned off. */
    public SortedMap<TableName, Retention.ByName> retentions() {
        return retentions;
    }

    /**
     * Gives a new version to each home that has taken later schemas from another tablet, since its base table lacks them.
     *
     * @param alter stores that version, given the home and the definition that it had
     */
    public void updateBases(BiFunction<Tablet, TableDefinition, BaseTable> alter) {
        formerDefinitions.forEach((home, former) -> {
            if (!home.isDropped()) {
                home.rebase(alter.apply(home, former));
            }
        });
    }

    /**
     * The state from which a shard carries on, with no owner, once its log is fenced at position {@code fence}. What repairing
     * let go of is not garbage, since it may be the last copy of a row.
     *
     * <p>Every shard leaps. A store that has lost one log's end may have lost another's without trace, and that log's owner is
     * then beyond its fence.
     */
    public Snapshot stateOf(ShardState state, long fence, long lastEpoch, List<Long> fences, Chain chain) {
        if (woundBack.contains(state.shard())) {
            // The lost part may have committed files that a base table in another shard holds, so the ledger no longer
            // proves any of that epoch's uploads to be orphans (rule R12).
            state.ledger().forgetCurrentEpoch();
        } else {
            state.ledger().endEpoch(nowMillis, !state.tablets().isEmpty());
        }
        state.disownLaterPositions(nextIncarnation());
        Snapshot repaired = state.snapshot();
        Garbage garbage = Objects.requireNonNull(earlierGarbage.get(state.shard()));
        long position = Math.max(fence + LEAP, positionByClock(nowMillis));
        return new Snapshot(
                repaired.shard(),
                position,
                // An earlier repair may be lost without trace, and its uploads must not get the same keys.
                lastEpoch + nowMillis % LEAP,
                nextIncarnation(),
                null,
                false,
                repaired.writtenAtMillis(),
                repaired.promisedUntilMillis(),
                repaired.quota(),
                fences,
                chain.then(Segment.FIRST.at(position + 1)),
                repaired.lineage(),
                repaired.tombstones(),
                repaired.inheritedPacks(),
                repaired.uploads(),
                garbage.packs().stream()
                        .filter(key -> !packsInUse.contains(key))
                        .toList(),
                garbage.files(),
                repaired.packs(),
                repaired.schemas(),
                repaired.tablets(),
                namespaces()
                        .map(each -> mayLackNamespaceRules() ? each.withoutRetention() : each)
                        .toList());
    }

    /** The namespaces' retentions for new tables that have been turned off. */
    public SortedMap<String, Retention.ByName> defaultRetentions() {
        var defaults = new TreeMap<String, Retention.ByName>();
        if (mayLackNamespaceRules()) {
            namespaces()
                    .forEach(each -> Optional.ofNullable(each.restore().retention())
                            .ifPresent(retention -> defaults.put(each.name(), retention)));
        }
        return defaults;
    }

    /** A change is acknowledged only once every shard has it. */
    private boolean mayLackNamespaceRules() {
        return woundBack.size() == manifests.size();
    }

    private Stream<SavedNamespace> namespaces() {
        return SavedNamespace.newestOf(manifests.stream().flatMap(each -> each.namespaces().values().stream()))
                .stream();
    }

    /**
     * Nothing need show how far a log went on, and a late snapshot from further on would hide all that follows the repair. No
     * log keeps up with this count, even one that an earlier repair has moved up to it.
     */
    private static long positionByClock(long nowMillis) {
        return Math.min(HIGHEST_BY_CLOCK, (nowMillis - FIRST_MILLIS) / MILLIS_PER_POSITION);
    }

    /** From the clock, since the store may have lost every trace of an earlier one. */
    private long nextIncarnation() {
        return manifests.stream().mapToLong(state -> state.incarnation() + 1).reduce(nowMillis, Math::max);
    }

    private void forgetMissingRows(Tablet tablet) {
        if (tablet.generations().lacksRows()) {
            tablet.generations().forgetMissingRows();
            noteHole(tablet);
        }
    }

    /** Nothing says whose rows are gone, and later batches of the same streams may be there, so no offset can be put right. */
    private void noteHole(Tablet tablet) {
        holed.add(tablet.ref().table());
        tablet.streams().stopThoseWithRows();
        tablet.keys().doubtAll();
        tablet.transactions().replaceAll(SavedTransaction::stoppedIfItHasRows);
    }

    private void stopWritersOfATornRestore(Tablet home) {
        if (woundBack.isEmpty()) {
            return;
        }
        TableDefinition table = home.definition();
        List<SavedTransaction> transactions = home.transactions().entries();
        var restore = new TornRestore(
                table,
                home.home().base().snapshotId() != null,
                transactions,
                IntStream.range(0, table.tablets())
                        .mapToObj(index -> remnantOf(table, index))
                        .toList());
        boolean lacksRows = restore.mayLackRows();
        for (int index = 0; index < table.tablets(); index++) {
            Tablet tablet = tabletOf(holderOf(table, index), table, index);
            if (lacksRows && tablet != null) {
                noteHole(tablet);
            }
            if (restore.mayLackOffsets(index)) {
                lackingOffsets.add(new TabletRef(table.name(), table.id(), index));
            }
        }
        if (lacksRows) {
            RestoringTransaction.giveUp(table, home.transactions());
        }
    }

    private TornRestore.Remnant remnantOf(TableDefinition table, int index) {
        ShardState holder = holderOf(table, index);
        Tablet tablet = tabletOf(holder, table, index);
        return tablet == null
                ? new TornRestore.Remnant(null, true, List.of(), List.of(), false)
                : new TornRestore.Remnant(
                        tablet.definition(),
                        woundBack.contains(holder.shard())
                                || tablet.definition().schemaId() != table.schemaId(),
                        tablet.streams().entries(),
                        tablet.keys().entries(),
                        tablet.generations().sealedThrough() > 0
                                || !tablet.generations().unmerged().isEmpty());
    }

    private void matchHomes(ShardState state) {
        for (Tablet tablet : List.copyOf(state.tablets())) {
            TableDefinition table = tablet.definition();
            Tablet home = tabletOf(holderOf(table, 0), table, 0);
            if (home == null) {
                // Otherwise it was dropped, and its name may be another table's by now.
                if (!holderOf(table, 0).hasTombstone(table.id())) {
                    vanished.add(table.name());
                }
                state.remove(new LogRecord.Remove(table.name(), table.id(), tablet.index(), List.of()));
                // The home too, or a late copy of the creation would make a table whose other tablets have tombstones.
                holderOf(table, 0).remove(new LogRecord.Remove(table.name(), table.id(), 0, List.of()));
            } else {
                if (table.schemaId() > home.definition().schemaId()) {
                    formerDefinitions.putIfAbsent(home, home.definition());
                }
                holderOf(table, 0).install(table, 0, 0);
            }
        }
    }

    private void level(Tablet home) {
        TableDefinition table = home.definition();
        var tablets = new ArrayList<>(List.of(home));
        for (int index = 1; index < table.tablets(); index++) {
            ShardState holder = holderOf(table, index);
            // A tombstone may be another table's, which kept this tablet from ever being made. So it shows a drop only
            // where the tablet has had rows, and the home may have lost one.
            if (holder.named(table.name(), index) == null
                    && home.home().published().get(index) > 0
                    && holder.hasTombstone(table.id())
                    && !woundBack.contains(holder.shard())
                    && woundBack.contains(holderOf(table, 0).shard())) {
                vanished.add(table.name());
                home.drop();
                return;
            }
            holder.install(table, index, 0);
            Tablet tablet = Objects.requireNonNull(holder.named(table.name(), index));
            level(tablet, home.home().published().get(index));
            tablets.add(tablet);
        }
        boolean lost = tablets.stream()
                .anyMatch(tablet ->
                        woundBack.contains(holderOf(table, tablet.index()).shard()));
        GenerationNumbering latest = tablets.stream()
                .map(Tablet::numbering)
                .max(Comparator.comparingLong(GenerationNumbering::base))
                .orElseThrow();
        tablets.forEach(tablet -> tablet.renumber(lost ? latest.next(nowMillis) : latest));
        // Even where no loss shows, since it costs no position that the table has reached.
        home.branchTimeline(nowMillis);
    }

    /** A tablet that numbered new rows as generations that are published already would see them retired unmerged. */
    private void level(Tablet tablet, long published) {
        Generations generations = tablet.generations();
        if (published > generations.sealedThrough() || lackingOffsets.contains(tablet.ref())) {
            ahead.add(tablet.ref().table());
            tablet.streams().stopAll(tablet.index(), tablet.definition().tablets());
        }
        generations.skipThrough(published);
        if (generations.retiredThrough() > published) {
            generations.publishAgainAsEmpty(tablet.index(), published);
            noteHole(tablet);
        }
    }

    private ShardState holderOf(TableDefinition table, int index) {
        return holderOf(manifests, table, index);
    }

    private static ShardState holderOf(List<ShardState> manifests, TableDefinition table, int index) {
        long position = HashSpace.positionOf(table.name(), index);
        return manifests.stream()
                .filter(state -> state.shard().contains(position))
                .findAny()
                .orElseThrow();
    }
}
