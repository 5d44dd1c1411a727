package io.tidewater.core.shard.deletion;

import io.tidewater.api.time.Futures;
import io.tidewater.core.format.AddedBucket;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.LogFolder;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.format.UploadKey;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.format.snapshot.UploadEpoch;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.context.Uploads;
import io.tidewater.core.shard.deletion.Prefixes.Garbage;
import io.tidewater.store.Buckets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Deletes uploads that the store has completed after the {@link OrphanSweeper} looked for them, since they may hold rows that have
 * been erased. No store says how late that can be. So the ledger keeps the numbers that can never be committed, and this class looks
 * for them again after a day, after two, after four, and so on for ever. Runs on the loop.
 */
final class LateUploadSweeper {
    /** The first of these looks comes after so many retention periods. */
    private static final int FIRST_LOOK_PERIODS = 24;

    /** Bounds what this owner's abandoned uploads add to the shard's snapshots. The oldest are forgotten first. */
    private static final int MOST_OWN = 1024;

    /** The same for ended epochs, each of which counts once, and once for each of its gaps and folders. */
    private static final int MOST_OF_ENDED = 2048;

    private final ShardContext context;
    private final TrashCollector trash;
    private final long firstLookMillis;

    /** This owner's abandoned uploads, with the times of their first sweeps. */
    private final SequencedMap<Uploads.UploadId, Long> own = new LinkedHashMap<>();

    private long ownLookedMillis;
    private long endedLookedMillis;
    private long packsLookedMillis;

    LateUploadSweeper(ShardContext context, TrashCollector trash) {
        this.context = context;
        this.trash = trash;
        this.firstLookMillis =
                context.settings().retention().multipliedBy(FIRST_LOOK_PERIODS).toMillis();
        ownLookedMillis = context.env().loop().wallMillis();
        // Nothing records a look, so any that fell due under the last owner is made again.
        List<UploadEpoch> ended = endedEpochs();
        endedLookedMillis = ended.size() < 2 ? 0 : endOf(ended.get(ended.size() - 2));
        packsLookedMillis = ownLookedMillis;
    }

    boolean watches(Uploads.UploadId upload) {
        return own.containsKey(upload);
    }

    /** Takes over this owner's uploads that have had their first sweep. */
    void watch(List<Uploads.UploadId> swept) {
        swept.forEach(upload -> own.put(upload, context.env().loop().wallMillis()));
    }

    CompletableFuture<Void> round(Runnable stepped) {
        long now = context.env().loop().wallMillis();
        return Futures.allOf(lookAtOwn(now, stepped), lookAtEnded(now, stepped), lookAtPacks(now), forgetOldestOwn());
    }

    /** Whether the time since an event has doubled since the last look. One look serves all events, so their number costs nothing. */
    private boolean isDue(long eventMillis, long lookedMillis, long now) {
        long ageAtLook = lookedMillis > now ? 0 : lookedMillis - eventMillis;
        long age = Math.abs(now - eventMillis);
        return age >= firstLookMillis && (ageAtLook < firstLookMillis || age >= 2 * ageAtLook);
    }

    private CompletableFuture<Void> lookAtOwn(long now, Runnable stepped) {
        return own.values().stream().noneMatch(sweptMillis -> isDue(sweptMillis, ownLookedMillis, now))
                ? Futures.done()
                : delete(
                                own.keySet().stream()
                                        .map(upload -> Garbage.allUnder(upload.keyPrefix()))
                                        .toList(),
                                stepped)
                        .thenRun(() -> ownLookedMillis = now);
    }

    private CompletableFuture<Void> forgetOldestOwn() {
        var oldest = new ArrayList<Uploads.UploadId>(own.keySet()).subList(0, Math.max(0, own.size() - MOST_OWN));
        if (oldest.isEmpty()) {
            return Futures.done();
        }
        String epoch = Keys.uploadsOf(context.state().shard(), context.state().epoch());
        return log(new LogRecord.Swept(
                        epoch, oldest.stream().map(Uploads.UploadId::number).toList(), false))
                .thenRun(() -> oldest.forEach(own::remove));
    }

    /** One listing of each table's folder serves all the epochs. */
    private CompletableFuture<Void> lookAtEnded(long now, Runnable stepped) {
        List<UploadEpoch> ended = endedEpochs();
        if (ended.stream().noneMatch(epoch -> epoch.swept() && isDue(endOf(epoch), endedLookedMillis, now))) {
            return Futures.done();
        }
        Map<String, UploadEpoch> byName =
                ended.stream().collect(Collectors.toMap(UploadEpoch::uploads, epoch -> epoch));
        return context.resume(AddedBucket.learnAll(context.env().store()))
                .thenCompose(_ -> delete(
                        foldersOf(ended)
                                .map(folder -> new Garbage(folder, "", key -> isOrphan(key, byName)))
                                .toList(),
                        stepped))
                .thenCompose(_ -> {
                    endedLookedMillis = now;
                    return forgetOldestOf(ended, now);
                });
    }

    private Stream<String> foldersOf(List<UploadEpoch> ended) {
        Buckets buckets = context.env().store().buckets();
        Stream<TableFolders> tables = Stream.concat(
                context.state().ledger().epochs().stream()
                        .flatMap(epoch -> epoch.creating().stream())
                        .map(noted -> new TableFolders(noted.folders())),
                context.state().tablets().stream().map(tablet -> TableFolders.of(tablet.definition())));
        return Stream.concat(
                ended.stream()
                        .flatMap(epoch -> UploadKey.of(Keys.upload(epoch.uploads(), 0)).stream())
                        .map(UploadKey::shard)
                        .distinct()
                        .flatMap(this::packFoldersOf),
                tables.distinct().flatMap(table -> table.all(buckets).stream()));
    }

    private Stream<String> packFoldersOf(String shard) {
        return new LogFolder(shard, null)
                .inEach(context.env().store().buckets()).stream().map(LogFolder::uploads);
    }

    private static boolean isOrphan(String key, Map<String, UploadEpoch> ended) {
        return UploadKey.of(key)
                .filter(origin -> {
                    UploadEpoch epoch = ended.get(origin.uploadsOfEpoch());
                    return epoch != null && epoch.isUncommitted(origin.number());
                })
                .isPresent();
    }

    /** An epoch is never forgotten before it has had one of these looks. */
    private CompletableFuture<Void> forgetOldestOf(List<UploadEpoch> ended, long now) {
        var forgetting = new ArrayList<CompletableFuture<Void>>();
        int kept = 0;
        for (UploadEpoch epoch : ended.reversed()) {
            kept += 1 + epoch.gaps().size() + epoch.creating().size();
            if (kept > MOST_OF_ENDED && epoch.swept() && Math.abs(now - endOf(epoch)) >= firstLookMillis) {
                forgetting.add(log(new LogRecord.Swept(epoch.uploads(), List.of(), true)));
            }
        }
        return Futures.allOf(forgetting.toArray(CompletableFuture[]::new));
    }

    /**
     * A pack is deleted within minutes, so a second copy of its write can bring it back. The state names every pack that is in use,
     * and the others go to the trash again. They are not deleted here, since most are still waiting there for their readers.
     */
    private CompletableFuture<Void> lookAtPacks(long now) {
        if (Math.abs(now - packsLookedMillis) < firstLookMillis) {
            return Futures.done();
        }
        return context.resume(Futures.all(packFoldersOf(context.state().shard().name())
                        .map(folder -> context.env().store().list(folder))
                        .toList()))
                .thenCompose(listed -> {
                    Set<String> used = context.state().packs().stream()
                            .map(Snapshot.Pack::key)
                            .collect(Collectors.toSet());
                    return trash.fileAgain(listed.stream()
                            .flatMap(List::stream)
                            .filter(key -> key.endsWith(Keys.PACK) && !used.contains(key) && isSettled(key))
                            .distinct()
                            .toList());
                })
                .thenRun(() -> packsLookedMillis = now);
    }

    /** After an accepted loss, an earlier owner's pack may hold the last copy of rows that were given up. */
    private boolean isSettled(String pack) {
        long epoch = context.state().epoch();
        return UploadKey.of(pack)
                .filter(origin -> origin.epoch() == epoch
                        ? context.state().ledger().isSettled(origin.number())
                        : origin.epoch() < epoch && context.state().incarnation() == 0)
                .isPresent();
    }

    private List<UploadEpoch> endedEpochs() {
        return context.state().ledger().epochs().stream()
                .filter(epoch -> epoch.endedAtMillis() != null)
                .toList();
    }

    private static long endOf(UploadEpoch epoch) {
        return Objects.requireNonNull(epoch.endedAtMillis());
    }

    private CompletableFuture<Void> delete(List<Garbage> garbage, Runnable stepped) {
        return Prefixes.delete(context, Counters.Count.DELETED_ORPHANS, garbage.stream(), stepped);
    }

    private CompletableFuture<Void> log(LogRecord.Swept record) {
        return context.log().commit(record, ShardLog.Pace.GATHER);
    }
}
