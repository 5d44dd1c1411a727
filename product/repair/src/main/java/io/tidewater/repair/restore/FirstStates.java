package io.tidewater.repair.restore;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.core.format.Chain;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.SavedBase;
import io.tidewater.core.format.record.SavedMerge;
import io.tidewater.core.format.record.SavedNamespace;
import io.tidewater.core.format.record.SavedPrimaryKey;
import io.tidewater.core.format.record.SavedRules;
import io.tidewater.core.format.snapshot.SavedGeneration;
import io.tidewater.core.format.snapshot.SavedTablet;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.pack.GenerationReader;
import io.tidewater.core.shard.state.JobRecords;
import io.tidewater.core.shard.state.Reconciler;
import io.tidewater.repair.copy.TableImage;
import io.tidewater.repair.copy.TabletImage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The states from which a restored cluster's shards start, gathered table by table. Thread-safe. */
final class FirstStates {
    private static final class Shard {
        final Map<Schema, Integer> schemas = new LinkedHashMap<>();
        final List<SavedTablet> tablets = new ArrayList<>();
        final SortedMap<String, Integer> packs = new TreeMap<>();
    }

    private final NewCluster cluster;
    private final Map<ShardId, Shard> shards = new HashMap<>();
    private final Map<TableName, List<String>> keys = new HashMap<>();

    FirstStates(NewCluster cluster) {
        this.cluster = cluster;
    }

    synchronized void add(TableMove.Moved moved) {
        TableImage table = moved.image();
        keys.put(table.name(), List.copyOf(moved.keys()));
        for (TabletImage tablet : table.tablets()) {
            Shard shard = shardNamed(cluster.shardOf(table.name(), tablet.index()));
            shard.tablets.add(save(table, tablet, shard.schemas));
            for (Generation.PackRange range : GenerationReader.rangesOf(tablet.generations())) {
                shard.packs.put(
                        range.key(), Objects.requireNonNull(moved.packs().get(range.key())));
            }
        }
    }

    /** A pack stays if another table has rows in it. */
    synchronized void forget(Set<TableName> tables) {
        keys.keySet().removeAll(tables);
        Set<String> used = used();
        for (Shard shard : shards.values()) {
            shard.tablets.removeIf(tablet -> tables.contains(tablet.table()));
            shard.packs.keySet().retainAll(used);
        }
    }

    private Set<String> used() {
        return keys.values().stream().flatMap(List::stream).collect(Collectors.toSet());
    }

    /** Every generation is sealed, so the nodes merge all rows at once, and stock readers soon have them. */
    private static SavedTablet save(TableImage table, TabletImage old, Map<Schema, Integer> schemaIndexes) {
        TableDefinition definition = table.definition();
        TabletImage tablet = old.withStreams(streams -> streams.replaceTokens(Reconciler.LEAP));
        long last = tablet.merges().isEmpty()
                ? tablet.published()
                : tablet.merges().getLast().to();
        var generations = new ArrayList<SavedGeneration>();
        for (Generation generation : tablet.generations()) {
            if (generation.rows() > 0) {
                generations.add(SavedGeneration.of(new Generation(
                        ++last,
                        generation.rows(),
                        generation.bytes(),
                        generation.openedAtMillis(),
                        generation.packed(),
                        List.of())));
            }
        }
        var home = new SavedTablet.SavedHome(
                SavedBase.of(table.base()),
                table.tablets().stream().map(TabletImage::published).toList(),
                definition.schemas().size(),
                false);
        return new SavedTablet(
                definition.name(),
                definition.id(),
                tablet.index(),
                definition.tablets(),
                definition.schemas().stream()
                        .map(schema -> schemaIndexes.computeIfAbsent(schema, _ -> schemaIndexes.size()))
                        .toList(),
                definition.partitionBy(),
                definition.folderSalt(),
                SavedRules.of(definition.rules()),
                SavedPrimaryKey.of(definition.primaryKey()),
                tablet.index() == 0 ? home : null,
                tablet.streams(),
                List.of(),
                tablet.lastToken(),
                tablet.keys(),
                tablet.withTransactions(entry -> JobRecords.isOfAnOutput(table.name(), entry) ? entry : entry.heldBy(0))
                        .transactions(),
                tablet.staged(),
                tablet.committed(),
                tablet.published(),
                tablet.merges().stream().map(SavedMerge::of).toList(),
                generations,
                last + 1,
                List.of(),
                null,
                null);
    }

    /** What was stored in vain is the first shard's garbage, so a restore itself deletes nothing. */
    synchronized Snapshot of(ShardId id, long position, long nowMillis, List<SavedNamespace> namespaces) {
        Shard shard = shardNamed(id);
        return new Snapshot(
                id,
                position,
                0,
                0,
                null,
                false,
                nowMillis,
                null,
                null,
                List.of(),
                Chain.UNLINKED,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                id.start() == 0 ? cluster.storedBut(used()) : List.of(),
                shard.packs.entrySet().stream()
                        .map(pack -> new Snapshot.Pack(pack.getKey(), pack.getValue()))
                        .toList(),
                List.copyOf(shard.schemas.keySet()),
                List.copyOf(shard.tablets),
                namespaces);
    }

    private Shard shardNamed(ShardId id) {
        return shards.computeIfAbsent(id, _ -> new Shard());
    }
}
