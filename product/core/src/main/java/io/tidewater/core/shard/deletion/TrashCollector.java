package io.tidewater.core.shard.deletion;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.tidewater.api.time.Futures;
import io.tidewater.core.format.AddedBucket;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.format.TrashKey;
import io.tidewater.core.format.UploadKey;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.loss.HighWaterMarks;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Settings;
import io.tidewater.core.runtime.Timing;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.StoreTime;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes what the log has let go of, after a waiting period for readers' sake. Garbage stays garbage unless the log is wound back, which a list's permit
 * guards against, so the waiting
 * is done in trash objects rather than in the shard's state, and even a node that has lost its claim may empty them.
 */
public final class TrashCollector {
    private static final int AT_ONCE = 100;
    private static final Duration LONGEST_INTERVAL = Duration.ofMinutes(1);

    /**
     * A listing starts where the last ended, to pass over a versioned bucket's delete markers. Now and then it starts at
     * the beginning, for lists that were already due when they were stored.
     */
    private static final int ROUNDS_PER_FULL_LOOK = 30;

    /** Files wait this fraction longer than a receipt says, for clocks that disagree. */
    private static final int MARGIN_DIVISOR = 10;

    private final ShardContext context;
    private final TrashLists lists;
    private final ObjectStore store;
    private final ShardId shard;
    private final HighWaterMarks highWater;
    private final Ages ages;
    private long filed;
    private long rounds;
    private String emptiedThrough = "";
    private Runnable stepped = () -> {};

    public TrashCollector(ShardContext context) {
        this.context = context;
        this.lists = new TrashLists(context, this::delete);
        this.store = context.env().store();
        this.shard = context.state().shard();
        this.ages = new Ages(context.env().loop());
        Duration grace = new Timing(context.settings().failureTimeout()).storeTimeout();
        this.highWater = new HighWaterMarks(store, () -> context.env().loop().sleep(grace));
    }

    public static Duration marginOf(Duration retention) {
        return retention.dividedBy(MARGIN_DIVISOR);
    }

    public void start() {
        Duration interval = interval();
        context.chores().repeat(interval, this::file);
        if (shard.startsItsRoot()) {
            context.chores().repeatInSteps(interval, this::emptyAllDue);
        }
        if (shard.start() == 0) {
            context.chores().repeat(context.settings().retention(), this::fileOffline);
        }
    }

    /** A list takes half a dozen writes however short it is, and little is gained by rounds that come quicker than any wait ends. */
    private Duration interval() {
        Settings settings = context.settings();
        Duration shortestWait =
                Collections.min(List.of(settings.packRetention(), marginOf(settings.retention()), LONGEST_INTERVAL));
        return Collections.max(List.of(settings.sweepInterval(), shortestWait));
    }

    /** Such a version quotes the bounds of rows that may be erased later. Its reader gets as long as a receipt's, counted from now. */
    private CompletableFuture<Void> fileOffline() {
        return context.resume(store.list(Keys.OFFLINE))
                .thenCompose(keys -> fileFor(context.settings().retention(), keys));
    }

    private CompletableFuture<Void> file() {
        List<String> packs = context.state().garbage().packs();
        List<String> files = context.state().garbage().files();
        if (packs.isEmpty() && files.isEmpty()) {
            return Futures.done();
        }
        long now = nowMillis();
        long retention = context.settings().retention().toMillis();
        long ownReadUntil = Math.max(now + retention, context.log().promisedUntilMillis());
        long readUntil = Math.max(ownReadUntil, context.state().promisedUntilMillis());
        long position = context.state().position();
        var listsByKey = new LinkedHashMap<String, List<String>>();
        add(listsByKey, packs, now + context.settings().packRetention().toMillis());
        files.stream()
                .collect(groupingBy(file -> isOwnUpload(file) ? ownReadUntil : readUntil, TreeMap::new, toList()))
                .forEach((until, alike) -> add(
                        listsByKey,
                        alike,
                        until + marginOf(context.settings().retention()).toMillis()));
        return store(listsByKey, position)
                .thenCompose(permitted -> permitted
                        ? context.log().commit(new LogRecord.Filed(packs.size(), files.size()), ShardLog.Pace.GATHER)
                        : Futures.done());
    }

    /** Has these packs deleted after the usual wait. The log has let go of them already. */
    CompletableFuture<Void> fileAgain(List<String> packs) {
        return fileFor(context.settings().packRetention(), packs);
    }

    private CompletableFuture<Void> fileFor(Duration wait, List<String> keys) {
        if (keys.isEmpty()) {
            return Futures.done();
        }
        var listsByKey = new LinkedHashMap<String, List<String>>();
        add(listsByKey, keys, nowMillis() + wait.toMillis());
        return store(listsByKey, context.state().position()).thenRun(() -> {});
    }

    /** A log that lost this position would use these objects again. With the mark it is refused instead. */
    private CompletableFuture<Boolean> store(Map<String, List<String>> listsByKey, long position) {
        return context.resume(highWater.keep(shard.name(), position)).thenCompose(_ -> lists.file(listsByKey));
    }

    /** A clock that is behind must not bring deletion forward. */
    private long nowMillis() {
        return Math.max(context.env().loop().wallMillis(), context.commitTimeMillis());
    }

    /** No earlier owner's receipt can reach such a file, however long that owner's retention was. */
    private boolean isOwnUpload(String key) {
        return UploadKey.of(key)
                .filter(origin -> origin.shard().equals(shard.name())
                        && origin.epoch() == context.state().epoch())
                .isPresent();
    }

    private void add(Map<String, List<String>> listsByKey, List<String> keys, long dueMillis) {
        if (!keys.isEmpty()) {
            listsByKey.put(
                    TrashKey.key(
                            shard,
                            dueMillis,
                            context.state().epoch(),
                            filed++,
                            context.state().position()),
                    keys);
        }
    }

    private CompletableFuture<Void> emptyAllDue(Runnable onStep) {
        stepped = onStep;
        if (rounds++ % ROUNDS_PER_FULL_LOOK == 0) {
            emptiedThrough = "";
        }
        return emptyAfter(emptiedThrough).whenComplete((_, failure) -> {
            if (failure != null) {
                emptiedThrough = "";
            }
        });
    }

    /** One shard empties for all that have split from it, however many they are. A list that fails holds up no other. */
    private CompletableFuture<Void> emptyAfter(String start) {
        return context.resume(store.list(Keys.trashOf(shard), start, AT_ONCE)).thenCompose(keys -> {
            Optional<StoreTime> time = store.storeTime(Keys.trashOf(shard));
            if (time.isEmpty()) {
                return emptyByAge();
            }
            // This node's clock may be ahead, so the store's must have come as far.
            long now = Math.min(context.env().loop().wallMillis(), time.get().earliestMillis());
            List<String> due =
                    keys.stream().filter(key -> Keys.numberIn(key) <= now).toList();
            emptiedThrough = due.isEmpty() ? start : due.getLast();
            CompletableFuture<Void> page = lists.empty(due, now);
            return due.size() < AT_ONCE
                    ? page
                    : page.exceptionally(_ -> null)
                            .thenCompose(_ -> emptyAfter(due.getLast()))
                            .thenCompose(_ -> page);
        });
    }

    private CompletableFuture<Void> emptyByAge() {
        Duration retention = context.settings().retention();
        Duration longestWait = Collections.max(
                List.of(retention.plus(marginOf(retention)), context.settings().packRetention()));
        return context.resume(store.list(Keys.trashOf(shard))).thenCompose(keys -> {
            long now = context.env().loop().wallMillis();
            return lists.empty(
                    ages.olderThan(longestWait, keys).stream()
                            .filter(key -> Keys.numberIn(key) <= now)
                            .toList(),
                    now);
        });
    }

    private CompletableFuture<Void> delete(List<String> garbage, Permit permit) {
        List<String> keys = garbage.stream()
                .filter(key -> TableFolders.named(key).isEmpty())
                .toList();
        List<TableFolders> dropped = garbage.stream()
                .flatMap(key -> TableFolders.named(key).stream())
                .toList();
        return permit.confirm().thenCompose(_ -> store.delete(keys)).thenCompose(_ -> {
            context.counters().add(Counters.Count.DELETED_OBJECTS, keys.size());
            stepped.run();
            return dropped.isEmpty() ? Futures.done() : deleteFolders(dropped, permit);
        });
    }

    /** While the first bucket is down the known folders go, and the list stays for any in a bucket that is not known. */
    private CompletableFuture<Void> deleteFolders(List<TableFolders> dropped, Permit permit) {
        CompletableFuture<Void> learnt = AddedBucket.learnAll(store);
        return context.resume(learnt.exceptionally(_ -> null))
                .thenCompose(_ -> Prefixes.delete(
                        context,
                        Counters.Count.DELETED_OBJECTS,
                        dropped.stream()
                                .flatMap(table -> table.all(store.buckets()).stream())
                                .map(folder -> new Prefixes.Garbage(folder, "", _ -> true, permit::confirm)),
                        stepped))
                .thenCompose(_ -> learnt);
    }
}
