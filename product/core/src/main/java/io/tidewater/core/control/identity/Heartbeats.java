package io.tidewater.core.control.identity;

import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.core.format.Heartbeat;
import io.tidewater.core.format.HeartbeatCopies;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.SavedStatus;
import io.tidewater.core.runtime.ClusterLevel;
import io.tidewater.core.runtime.Copies;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Timing;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.Striping;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The heartbeats in the store. Each is kept in the first bucket and, if there is a second, in that too, so that no one
 * bucket's outage hides who is alive. Any further buckets that the cluster began with get a copy now and then, by which a starting
 * node tells them from their backups. Thread-safe.
 */
public final class Heartbeats {
    private static final Comparator<Heartbeat> AGE = Comparator.<Heartbeat>comparingLong(
                    beat -> beat.status().startedAtMillis())
            .thenComparingLong(beat -> beat.status().beat());

    /** The buckets that get every heartbeat. */
    public static final int READ_COPIES = 2;

    private static final int ENDED_RUNS_KEPT = 200;

    private final ObjectStore store;
    private final Scheduler loop;
    private final ClusterLevel level;
    private final Timing timing;
    private final AtomicLongArray beatsTaken;
    private final AtomicLongArray takenNanos;
    private final Queue<CompletableFuture<?>> underWay = new ConcurrentLinkedQueue<>();
    private long nextFurtherCopiesNanos;
    private volatile @Nullable String run;

    /** Until then a write that was given up may still land. */
    private volatile long inDoubtUntilNanos;

    /** This node's own key in the first bucket, while that may hold a last run's heartbeat that could not be read. */
    private volatile @Nullable String unread;

    public Heartbeats(Environment env, Timing timing) {
        this.store = env.store();
        this.loop = env.loop();
        this.level = env.level();
        this.timing = timing;
        this.beatsTaken = new AtomicLongArray(store.buckets().first());
        this.takenNanos = new AtomicLongArray(beatsTaken.length());
        this.nextFurtherCopiesNanos = loop.nanoTime();
        this.inDoubtUntilNanos = nextFurtherCopiesNanos;
    }

    /** Succeeds once a copy that peers read is stored. On the loop. */
    public CompletableFuture<Void> write(NodeStatus status, int restarts, Heartbeat.@Nullable Contest contest) {
        run = status.run();
        var reach = new HeartbeatCopies(
                IntStream.range(0, beatsTaken.length())
                        .mapToObj(beatsTaken::get)
                        .toList(),
                timing.slowHeartbeat().toMillis());
        byte[] bytes = new Heartbeat(SavedStatus.of(status), restarts, reach, contest).encode(level.current());
        int buckets = Math.min(READ_COPIES, beatsTaken.length());
        if (loop.nanoTime() - nextFurtherCopiesNanos >= 0) {
            nextFurtherCopiesNanos = loop.nanoTime() + timing.slowHeartbeat().toNanos() / 2;
            IntStream.range(buckets, beatsTaken.length())
                    .filter(this::lacksRecentCopy)
                    .forEach(bucket -> writeTo(bucket, status, bytes));
        }
        return Copies.any(IntStream.range(unread == null ? 0 : 1, buckets)
                .mapToObj(bucket -> writeTo(bucket, status, bytes))
                .toList());
    }

    private boolean lacksRecentCopy(int bucket) {
        return beatsTaken.get(bucket) == 0
                || loop.nanoTime() - takenNanos.get(bucket)
                        >= timing.furtherHeartbeat().toNanos();
    }

    private CompletableFuture<Void> writeTo(int bucket, NodeStatus status, byte[] bytes) {
        CompletableFuture<Void> write = store.overwrite(keyIn(bucket, status.address()), bytes)
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        takenNanos.set(bucket, loop.nanoTime());
                        beatsTaken.accumulateAndGet(bucket, status.beat(), Math::max);
                    } else {
                        inDoubtUntilNanos =
                                loop.nanoTime() + timing.deadNodeExpiry().toNanos();
                    }
                });
        underWay.removeIf(CompletableFuture::isDone);
        underWay.add(write);
        return write;
    }

    /**
     * Deletes a stopping node's own. Late ones that then land in one bucket, while another has none, would make that other look
     * like a copy. So if any may be late they stay, as a killed node's do.
     */
    public CompletableFuture<Void> withdraw(String address) {
        if (beatsTaken.length() == 1) {
            return delete(address);
        }
        if (run != null) {
            underWay.add(noteEndOf(run, ""));
        }
        CompletableFuture<Void> ended = Futures.allOf(underWay.toArray(CompletableFuture[]::new));
        return loop.cancelAfter(timing.failureTimeout(), ended)
                .handle((_, failure) -> failure == null && loop.nanoTime() - inDoubtUntilNanos >= 0)
                .thenCompose(settled -> settled ? delete(address) : Futures.done());
    }

    /**
     * Gives {@code keep}, on the loop, the heartbeat of this node's last run, if there is one. If only the first bucket could
     * have it, and that is down, this succeeds meanwhile, and that copy is left alone until it has been kept.
     */
    public CompletableFuture<Void> inherit(String address, Function<Heartbeat, CompletableFuture<Void>> keep) {
        CompletableFuture<Void> kept = keepUnlessDamaged(newest(address, true), keep);
        if (beatsTaken.length() == 1) {
            return kept;
        }
        CompletableFuture<Void> inherited = kept.copy();
        loop.sleep(timing.storeTimeout()).thenRun(() -> {
            if (!inherited.isDone()) {
                read(keyIn(1, address))
                        .thenAcceptAsync(
                                spare -> {
                                    if (spare.isEmpty() && !inherited.isDone()) {
                                        unread = keyIn(0, address);
                                        inheritFromFirst(address, keep);
                                        inherited.complete(null);
                                    }
                                },
                                loop);
            }
        });
        return inherited;
    }

    private void inheritFromFirst(String address, Function<Heartbeat, CompletableFuture<Void>> keep) {
        keepUnlessDamaged(read(keyIn(0, address)), keep).whenComplete((_, failure) -> {
            if (failure == null) {
                unread = null;
            } else {
                loop.schedule(timing.tick(), () -> inheritFromFirst(address, keep));
            }
        });
    }

    private CompletableFuture<Void> keepUnlessDamaged(
            CompletableFuture<Optional<Heartbeat>> found, Function<Heartbeat, CompletableFuture<Void>> keep) {
        return found.exceptionallyCompose(
                        failure -> TidewaterException.from(failure).code() == ErrorCode.CORRUPT
                                ? Futures.completed(Optional.empty())
                                : Futures.failed(failure))
                .thenComposeAsync(
                        last -> {
                            if (last.isPresent() && beatsTaken.length() > 1) {
                                var _ = noteEndOf(
                                        last.get().status().run(),
                                        last.get().status().beat() + "-");
                            }
                            return last.map(keep).orElseGet(Futures::done);
                        },
                        loop);
    }

    /**
     * Even a write that succeeded may land again, and a run's heartbeats that do so must not pass for signs of life.
     *
     * @param presumedAt empty if the run is sure to have ended, and otherwise its last stored beat and a dash
     */
    private CompletableFuture<?> noteEndOf(String endedRun, String presumedAt) {
        return Futures.all(IntStream.range(0, beatsTaken.length())
                .mapToObj(Keys::endedRunsIn)
                .map(folder -> store.overwrite(folder + loop.wallMillis() + "-" + presumedAt + endedRun, new byte[0])
                        .thenCombine(
                                store.list(folder),
                                (_, keys) -> keys.subList(0, Math.max(0, keys.size() - ENDED_RUNS_KEPT)))
                        .thenCompose(store::delete))
                .toList());
    }

    /**
     * It is for the first bucket to say that there is none. While that is down the second speaks, or a node that has stopped
     * and left none would never be replaced.
     */
    public CompletableFuture<Optional<Heartbeat>> newest(String address) {
        return newest(address, store.silences().getFirst().compareTo(timing.storeTimeout()) < 0);
    }

    private CompletableFuture<Optional<Heartbeat>> newest(String address, boolean onlyFirstDenies) {
        List<CompletableFuture<Optional<Heartbeat>>> copies = keysOf(address).stream()
                .map(key -> read(key).thenApply(found -> {
                    if (onlyFirstDenies && found.isEmpty() && !key.startsWith(Keys.NODES)) {
                        throw new TidewaterException(ErrorCode.UNAVAILABLE, "there is no " + key);
                    }
                    return found;
                }))
                .toList();
        return settle(copies)
                .thenApply(_ -> Copies.answers(copies).stream()
                        .flatMap(Optional::stream)
                        .max(AGE));
    }

    /** Whether a heartbeat at the address is of this run. One copy can say yes, but it takes them all to say no. */
    CompletableFuture<Boolean> show(String address, String run) {
        CompletableFuture<Boolean> shown = Futures.pending();
        Futures.allOf(keysOf(address).stream()
                        .map(key -> read(key).thenAccept(found -> {
                            if (found.isPresent() && found.get().status().run().equals(run)) {
                                shown.complete(true);
                            }
                        }))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        shown.complete(false);
                    } else {
                        // Whatever the cause, the call that waits for this may be sent again.
                        shown.completeExceptionally(new TidewaterException(
                                ErrorCode.UNAVAILABLE,
                                "the heartbeat of " + address + " cannot be read: "
                                        + TidewaterException.from(failure).getMessage()));
                    }
                });
        return shown;
    }

    public CompletableFuture<Set<String>> addresses() {
        List<CompletableFuture<List<String>>> listings = folders().stream()
                .map(Keys::currentHeartbeatsIn)
                .map(store::list)
                .toList();
        return settle(listings)
                .thenApply(_ -> Copies.answers(listings).stream()
                        .flatMap(List::stream)
                        .map(Keys::addressOf)
                        .collect(Collectors.toCollection(TreeSet::new)));
    }

    /** The node's probes go with them. */
    public CompletableFuture<Void> delete(String address) {
        return settle(IntStream.range(0, beatsTaken.length())
                .filter(bucket -> !keyIn(bucket, address).equals(unread))
                .mapToObj(bucket -> store.delete(List.of(keyIn(bucket, address), Striping.probeOf(bucket, address))))
                .toList());
    }

    private CompletableFuture<Optional<Heartbeat>> read(String key) {
        return store.find(key).thenApply(found -> found.map(bytes -> Heartbeat.decode(key, bytes)));
    }

    private CompletableFuture<Void> settle(List<? extends CompletableFuture<?>> requests) {
        return Copies.settle(requests, () -> loop.sleep(timing.tick()));
    }

    private static String keyIn(int bucket, String address) {
        return Keys.heartbeat(Keys.heartbeatsIn(bucket), address);
    }

    private List<String> keysOf(String address) {
        return folders().stream().map(folder -> Keys.heartbeat(folder, address)).toList();
    }

    private List<String> folders() {
        return store.buckets().first() == 1 ? List.of(Keys.NODES) : List.of(Keys.NODES, Keys.SPARE_NODES);
    }
}
