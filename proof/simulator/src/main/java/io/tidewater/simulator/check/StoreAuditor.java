package io.tidewater.simulator.check;

import io.tidewater.api.table.DataFile;
import io.tidewater.api.table.Generation;
import io.tidewater.api.table.Merge;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.core.control.buckets.Trials;
import io.tidewater.core.format.ClusterFile;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.Levels;
import io.tidewater.core.format.record.FileList;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.Outcome;
import io.tidewater.core.format.record.StagedBatch;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.simulator.lake.Metadata;
import io.tidewater.simulator.world.Host;
import io.tidewater.simulator.world.SimulatedStore;
import io.tidewater.simulator.world.StoreRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * Checks the durable state whenever it changes: that it holds each stored row once, that every object which it names
 * exists, and that no generation is merged twice. So a loss is caught at the step that causes it, read or no read.
 */
final class StoreAuditor implements SimulatedStore.Observer {
    private final NavigableMap<String, byte[]> objects;
    private final TrueHistory history;
    private final Archive archive;
    private final Ledger ledger;
    private final Map<TableName, Set<String>> keysInUse = new TreeMap<>();
    private final Map<String, Long> mergedThrough = new HashMap<>();
    private int level = Levels.LOWEST;

    StoreAuditor(NavigableMap<String, byte[]> objects, TrueHistory history, Archive archive, Ledger ledger) {
        this.objects = objects;
        this.history = history;
        this.archive = archive;
        this.ledger = ledger;
    }

    @Override
    public void stored(StoreRequest request) {
        if (request.key().startsWith(Keys.UPLOADS)) {
            archive.keep(request);
        }
        if (Keys.isLogTrial(request.key()) && !Trials.isTrial(request.bytes())) {
            throw Promise.AcknowledgedRowsAppearOnce.broken(
                    request.key() + " holds more than a trial, and is never read");
        }
        if (!request.key().startsWith(Keys.UPLOADS) || request.key().endsWith(FileList.SUFFIX)) {
            requireLevel(request.key(), request.bytes());
        }
        history.shardOf(request.key()).ifPresent(shard -> history.landed(shard, request, this::audit));
    }

    /** A node of the last release could not read past anything newer. */
    private void requireLevel(String key, byte[] bytes) {
        int version = Envelope.versionAt(ByteBuffer.wrap(bytes));
        byte[] cluster = objects.get(Keys.CLUSTER);
        if (version > level && cluster != null && !Envelope.isDamaged(bytes)) {
            level = Math.max(level, ClusterFile.read(cluster).level());
            if (version > level) {
                throw Promise.EverythingFinishes.broken(key + " has version " + version + " at level " + level);
            }
        }
    }

    @Override
    public void deleted(Host sender, String key) {
        history.shardOf(key).ifPresent(shard -> {
            history.checkRecoverable(shard);
            history.checkDeletion(shard, key);
        });
        keysInUse.forEach((table, keys) -> {
            if (keys.contains(key)) {
                throw Promise.AcknowledgedRowsAppearOnce.broken(sender + " deleted " + key + ", a part of " + table);
            }
        });
    }

    /** Uploads that no table uses, parts that are still staged, and lists of what is still to be deleted. */
    List<String> garbage() {
        return objects.keySet().stream()
                .filter(key -> key.startsWith(Keys.UPLOADS) || key.startsWith(Keys.TRASH))
                .filter(key -> key.endsWith(FileList.SUFFIX)
                        || keysInUse.values().stream().noneMatch(keys -> keys.contains(key)))
                .toList();
    }

    /** After an accepted loss, which changes every shard without a record. */
    void startAfresh() {
        objects.subMap(Keys.SHARDS, Keys.SHARDS + Character.MAX_VALUE).forEach(this::requireLevel);
        mergedThrough.clear();
        history.manifests().stream()
                .flatMap(state -> state.tablets().stream())
                .forEach(tablet -> mergedThrough.put(
                        tablet.definition().id() + "/" + tablet.index(),
                        tablet.generations().mergedThrough()));
        keysInUse.clear();
        history.tables().forEach(table -> audit(table.name()));
    }

    private void audit(TrueHistory.Extension extension) {
        Set<TableName> touched = new TreeSet<>();
        for (int i = 0; i < extension.records().size(); i++) {
            LogRecord record = extension.records().get(i);
            if (record instanceof LogRecord.Merged merged
                    && extension.outcomes().get(i) instanceof Outcome.Done) {
                checkFollows(merged);
            }
            if (record instanceof LogRecord.OfTablet ofTablet) {
                touched.add(ofTablet.tablet().table());
            } else if (record instanceof LogRecord.Create create) {
                touched.add(create.definition().name());
            } else if (record instanceof LogRecord.Remove remove) {
                touched.add(remove.table());
            } else if (record instanceof LogRecord.Packed packed) {
                packed.entries().forEach(entry -> touched.add(entry.tablet().table()));
            }
        }
        touched.forEach(this::audit);
    }

    private void checkFollows(LogRecord.Merged record) {
        Merge merge = record.merge().restore();
        Long before = mergedThrough.put(record.tablet().tableId() + "/" + merge.tablet(), merge.to());
        if (merge.from() != (before == null ? 0 : before) + 1) {
            throw Promise.MergeCommitsAtMostOnce.broken(record + " was committed after generation " + before);
        }
    }

    private void audit(TableName name) {
        Tablet home = history.tablet(name, 0);
        if (home == null || home.isDropped()) {
            keysInUse.remove(name);
        } else {
            ledger.stored(home, idsIn(name), archive.version(home.home().base().metadataKey()));
        }
    }

    /** The rows of a table that exists. It also notes the objects that hold them, and fails if one is gone. */
    long[] idsIn(TableName name) {
        Tablet home = Objects.requireNonNull(history.tablet(name, 0));
        String versionKey = home.home().base().metadataKey();
        Metadata version = archive.version(versionKey);
        checkAddedOnce(version, home);

        var files = new ArrayList<>(version.files());
        var keys = new HashSet<>(List.of(versionKey));
        LongStream ids = LongStream.empty();
        TableDefinition definition = home.definition();
        for (int index = 0; index < definition.tablets(); index++) {
            Tablet tablet = history.tablet(name, index);
            if (tablet == null || !tablet.definition().id().equals(definition.id())) {
                continue;
            }
            long published = home.home().published().get(index);
            tablet.generations().merges().stream()
                    .filter(merge -> merge.to() > published)
                    .flatMap(merge -> merge.files().stream().map(DataFile::key))
                    .forEach(files::add);
            for (Generation generation : tablet.generations().unmerged()) {
                generation.packed().forEach(range -> keys.add(range.key()));
                ids = LongStream.concat(ids, Arrays.stream(archive.idsIn(definition, generation)));
            }
        }
        keys.addAll(files);
        for (StagedBatch staged : home.staged().batches()) {
            keys.add(staged.listKey());
            archive.filesOf(staged).forEach(file -> keys.add(file.key()));
        }
        keys.stream()
                .filter(key -> !objects.containsKey(key) && !history.isWoundBack())
                .findAny()
                .ifPresent(key -> {
                    throw Promise.AcknowledgedRowsAppearOnce.broken(
                            name + " needs " + key + ", which is not in the store");
                });
        keysInUse.put(name, keys);
        return version.withRemoved(
                LongStream.concat(ids, Arrays.stream(archive.idsIn(files))).toArray());
    }

    private static void checkAddedOnce(Metadata version, Tablet home) {
        long[] through = new long[home.definition().tablets()];
        for (Metadata.Added added : version.added()) {
            if (added.from() != through[added.tablet()] + 1) {
                throw Promise.MergeCommitsAtMostOnce.broken("the base table of " + home + " added " + version.added());
            }
            through[added.tablet()] = added.to();
        }
        if (!Arrays.stream(through).boxed().toList().equals(home.home().published())) {
            throw Promise.MergeCommitsAtMostOnce.broken(home + " has published "
                    + home.home().published() + ", but its base table added " + version.added());
        }
    }
}
