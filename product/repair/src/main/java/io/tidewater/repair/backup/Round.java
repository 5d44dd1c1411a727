package io.tidewater.repair.backup;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.backup.Change;
import io.tidewater.core.format.backup.Copy;
import io.tidewater.core.format.backup.IndexPart;
import io.tidewater.core.format.backup.LogEnd;
import io.tidewater.core.format.backup.Loss;
import io.tidewater.core.format.record.SavedNamespace;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.repair.copy.ClusterSource;
import io.tidewater.repair.copy.Cursors;
import io.tidewater.repair.copy.Source;
import io.tidewater.repair.copy.TabletImage;
import io.tidewater.repair.copy.Workshop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One reading of the cluster by a follower. It copies the objects of the tables that have changed, and gives the change that names them. */
final class Round implements Source.Sink, ClusterSource.Earlier {
    private final Contents held;
    private final Cursors cursors;
    private final Set<Copy> missing;
    private final Workshop shop;
    private final Copier copier;
    private final Map<TableName, IndexPart.IndexedTable> changed = new ConcurrentSkipListMap<>();
    private final Map<String, Copy> packs = new ConcurrentHashMap<>();
    private final Set<TableName> gone = new ConcurrentSkipListSet<>();
    private final Set<SavedNamespace> namespaces = ConcurrentHashMap.newKeySet();

    /** One of these that the source then does not give has been dropped meanwhile, and must not stay as it was. */
    private final Set<TableName> outdated = ConcurrentHashMap.newKeySet();

    /** The shards that were read and have not split, by their first position. */
    private final NavigableMap<Long, Found> found = new ConcurrentSkipListMap<>();

    private record Found(ShardId shard, Set<TableName> homes) {}

    /**
     * @param cursors those of the tables that are held, which it brings up to date
     * @param missing copies that the backup's store has lost, whose tables count as changed
     */
    Round(Contents held, Cursors cursors, Shelf shelf, Set<Copy> missing, Workshop shop) {
        this.held = held;
        this.cursors = cursors;
        this.missing = missing;
        this.shop = shop;
        this.copier = new Copier(shop, shelf, Copier.Trust.ALL);
    }

    /** The change holds every row that was acknowledged before this call. Nothing is given if the backup has them all. */
    CompletableFuture<Optional<Changes.Whole>> read(ClusterSource source, String id, long asOfMillis) {
        source.requirePassed(held.logEnds());
        Cursors.Unmet hopeless = cursors.unmet();
        return source.copyTo(this)
                .thenRunAsync(this::findGone, shop.background())
                .thenCompose(_ -> source.catchUpWithJobs(cursors, this::forget, this, hopeless))
                .thenApplyAsync(_ -> change(id, asOfMillis, source.logEnds()), shop.background());
    }

    @Override
    public boolean has(Tablet tablet, TabletImage image) {
        IndexPart.IndexedTable entry = held.find(tablet.definition().name());
        boolean current = entry != null && Edits.isCurrent(entry, tablet, image) && !lacksCopies(entry);
        if (entry != null && !current) {
            outdated.add(entry.definition().name());
        }
        return current;
    }

    private boolean lacksCopies(IndexPart.IndexedTable entry) {
        return !missing.isEmpty() && held.partOf(entry).copies().anyMatch(missing::contains);
    }

    @Override
    public void found(ShardId shard, Set<TableName> homes) {
        found.put(shard.start(), new Found(shard, homes));
    }

    private void findGone() {
        if (found.isEmpty()) {
            return;
        }
        for (IndexPart.IndexedTable table : held.tables()) {
            TableName name = table.definition().name();
            long position = HashSpace.positionOf(name, 0);
            Map.Entry<Long, Found> home = found.floorEntry(position);
            if (home != null
                    && home.getValue().shard.contains(position)
                    && !home.getValue().homes.contains(name)
                    && !changed.containsKey(name)) {
                gone.add(name);
            }
        }
        outdated.stream().filter(name -> !changed.containsKey(name)).forEach(gone::add);
        cursors.forget(gone);
    }

    /** They are about to be read again, and one that does not come back has been dropped. */
    private void forget(Set<TableName> tables) {
        changed.keySet().removeAll(tables);
        gone.addAll(tables);
    }

    @Override
    public CompletableFuture<Void> copy(Source.Batch batch) {
        return copier.copyAll(batch).thenAccept(copied -> {
            copied.packs().forEach(pack -> packs.put(pack.original(), pack));
            cursors.forget(copied.tables().stream()
                    .map(table -> table.definition().name())
                    .collect(Collectors.toSet()));
            for (IndexPart.IndexedTable table : copied.tables()) {
                cursors.addAsRestored(Index.imageOf(table));
                changed.put(table.definition().name(), table);
                gone.remove(table.definition().name());
            }
        });
    }

    @Override
    public void keep(Collection<SavedNamespace> some) {
        namespaces.addAll(some);
    }

    @Override
    public void lose(Loss loss) {
        throw copier.damage(loss.what());
    }

    Collection<IndexPart.IndexedTable> changedTables() {
        return changed.values();
    }

    private Optional<Changes.Whole> change(String id, long asOfMillis, List<LogEnd> logEnds) {
        List<SavedNamespace> known = held.namespaces();
        var rules = new ArrayList<>(SavedNamespace.newestOf(Stream.concat(known.stream(), namespaces.stream())));
        rules.removeAll(Set.copyOf(known));
        gone.removeIf(name -> held.find(name) == null);
        if (changed.isEmpty() && gone.isEmpty() && rules.isEmpty()) {
            return Optional.empty();
        }
        var named = new HashSet<Copy>();
        List<Change.Part> parts =
                Index.inParts(new IndexPart(List.copyOf(changed.values()), List.copyOf(packs.values()), List.of()))
                        .stream()
                        .map(part -> new Change.Part(
                                part.tables().stream()
                                        .map(table -> Edits.between(
                                                held.find(table.definition().name()), table))
                                        .toList(),
                                part.packs().stream()
                                        .filter(pack -> !held.hasPack(pack) && named.add(pack))
                                        .toList()))
                        .toList();
        return Optional.of(
                Changes.Whole.of(held.place().next(), id, asOfMillis, parts, List.copyOf(gone), rules, logEnds));
    }
}
