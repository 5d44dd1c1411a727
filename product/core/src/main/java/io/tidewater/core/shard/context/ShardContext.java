package io.tidewater.core.shard.context;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.Keys;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.port.Lake;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Settings;
import io.tidewater.core.runtime.Stalls;
import io.tidewater.core.runtime.Timing;
import io.tidewater.core.shard.state.Manifest;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.store.Due;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * One node's time as the owner of one shard, from its claim until the log closes. Whatever is started through it stops
 * then. Runs on the loop, and so do the futures that it returns.
 */
@SuppressWarnings("UndefinedEquals") // Futures are keys by identity.
public final class ShardContext {
    private static final Duration FIRST_RETRY = Duration.ofMillis(250);
    private static final int MOST_DOUBLINGS = 6;

    private final Manifest manifest;
    private final ShardLog log;
    private final Uploads uploads;
    private final int bucket;
    private final Environment env;
    private final Settings settings;
    private final Counters counters;
    private final Caller caller;
    private final Stalls stalls;
    private final String upkeep;
    private final Map<Integer, Stalls.Work> rounds = new LinkedHashMap<>();
    private final Map<Tablet, String> failures = new HashMap<>();
    private final Set<CompletableFuture<?>> calls = new LinkedHashSet<>();
    private int chores;

    public ShardContext(
            Manifest manifest,
            Environment env,
            Settings settings,
            Counters counters,
            Caller caller,
            Stalls stalls,
            Supplier<Duration> gather) {
        this.manifest = manifest;
        this.log = new ShardLog(manifest, env, counters, settings.retention(), gather);
        this.bucket =
                env.store().buckets().numberOf(Keys.logOf(manifest.shard())).orElseThrow();
        this.uploads = new Uploads(manifest, env.store());
        this.env = env;
        this.settings = settings;
        this.counters = counters;
        this.caller = caller;
        this.stalls = stalls;
        this.upkeep = "the upkeep of shard " + manifest.shard();
        log.onClose(() -> List.copyOf(calls).forEach(call -> call.cancel(false)));
        log.onClose(() -> rounds.values().forEach(Stalls.Work::end));
    }

    /** Snapshots expire by their times, which never go back, so one from a wrong clock would empty a table's history. */
    public long commitTimeMillis() {
        long own = env().loop().wallMillis();
        return env().store()
                .storeTime(Keys.logOf(manifest().shard()))
                .map(time -> time.nearestTo(own))
                .orElse(own);
    }

    public Manifest manifest() {
        return manifest;
    }

    public ShardLog log() {
        return log;
    }

    /** The number of the bucket that has the shard's log and packs. */
    public int bucket() {
        return bucket;
    }

    public Uploads uploads() {
        return uploads;
    }

    public Environment env() {
        return env;
    }

    public Settings settings() {
        return settings;
    }

    public Counters counters() {
        return counters;
    }

    public Stalls stalls() {
        return stalls;
    }

    /** The outcome of work done elsewhere, or {@link ErrorCode#MOVED} if the log has closed meanwhile. */
    public <T> CompletableFuture<T> resume(CompletableFuture<T> elsewhere) {
        return env.loop()
                .resume(elsewhere)
                .handle((_, _) -> log.isClosed() ? Futures.<T>failed(log.moved()) : elsewhere)
                .thenCompose(outcome -> outcome);
    }

    /** Calls another shard, through any changes of its owner. */
    public <R extends Reply> CompletableFuture<R> call(Call.Routed<R> call) {
        if (log.isClosed()) {
            return Futures.failed(log.moved());
        }
        CompletableFuture<R> reply = caller.call(call);
        calls.add(reply);
        return resume(reply).whenComplete((_, _) -> calls.remove(reply));
    }

    public Due dueNow(TableName table) {
        return new Due(env.loop().nanoTime(), table.namespace());
    }

    public CompletableFuture<Void> upload(List<Lake.Upload> objects, Due due) {
        return resume(Futures.allOf(objects.stream()
                .map(object -> env.store().upload(object.key(), object.bytes(), due))
                .toArray(CompletableFuture[]::new)));
    }

    /** A log whose bucket is lost tries for ever. */
    public boolean logIsStuck() {
        return log.waitingForStore().compareTo(new Timing(settings().failureTimeout()).logStall()) > 0;
    }

    public void after(Duration delay, Runnable task) {
        env.loop().schedule(delay, () -> {
            if (log.isOpen()) {
                task.run();
            }
        });
    }

    /** Runs the task after a pause that grows with the failures so far. */
    public void retry(int failures, Runnable task) {
        after(spread(FIRST_RETRY.multipliedBy(1L << Math.min(failures, MOST_DOUBLINGS))), task);
    }

    /**
     * An idle owner writes nothing, so it never meets the claim of a successor that died before it could be heard of. The
     * shard would look served while the successor's rows lay unmerged. That claim is at the next position for ever.
     */
    public CompletableFuture<Void> lookForSuccessor() {
        long next = manifest.position() + 1;
        return resume(env.store().find(Keys.log(manifest.shard(), next)))
                .thenCompose(found -> found.isPresent() && log.nextUnsent() == next
                        ? log.barrier(ShardLog.Pace.GATHER)
                        : Futures.done());
    }

    /**
     * Runs rounds of a chore, an interval apart, from a random start so that shards do not fall into step. A chore that
     * hangs, or keeps failing, shows as a stall.
     */
    public void repeat(Duration interval, Supplier<CompletableFuture<Void>> round) {
        repeatInSteps(interval, _ -> round.get());
    }

    /** The same for rounds that may be long. Each is given a task to run whenever it has got a step further. */
    public void repeatInSteps(Duration interval, Function<Runnable, CompletableFuture<Void>> round) {
        int chore = chores++;
        after(spread(interval), () -> runRound(chore, interval, round, 0));
    }

    /** @param oldSteps the most that a round took and then failed, since one last ended. So many may be the same steps again */
    private void runRound(
            int chore, Duration interval, Function<Runnable, CompletableFuture<Void>> round, long oldSteps) {
        Stalls.Work work = rounds.computeIfAbsent(chore, _ -> stalls.begin(upkeep));
        var steps = new AtomicLong();
        Runnable stepped = () -> {
            if (steps.incrementAndGet() > oldSteps) {
                work.progressed();
            }
        };
        Futures.done().thenCompose(_ -> round.apply(stepped)).whenComplete((_, failure) -> {
            if (failure == null) {
                rounds.remove(chore);
                work.end();
            } else {
                work.blame(report("a chore", failure));
            }
            after(
                    interval,
                    () -> runRound(chore, interval, round, failure == null ? 0 : Math.max(oldSteps, steps.get())));
        });
    }

    /** Logs a failure of work that will be tried again, and gives its cause in words. */
    public String report(String work, Throwable failure) {
        TidewaterException cause = TidewaterException.from(failure);
        if (log.isOpen() && cause.code() != ErrorCode.NO_SUCH_TABLE) {
            LoggerFactory.getLogger(ShardContext.class)
                    .warn(
                            "shard {}: {} failed: {}",
                            manifest.shard(),
                            work,
                            cause.getMessage(),
                            cause.code() == ErrorCode.INTERNAL ? cause : null);
        }
        return String.valueOf(cause.getMessage());
    }

    /** Like {@link #report(String, Throwable)}, and the cause is kept until {@link #mended}, in case the tablet stalls. */
    public void report(String work, Tablet tablet, Throwable failure) {
        failures.put(tablet, report(work, failure));
    }

    public void mended(Tablet tablet) {
        failures.remove(tablet);
    }

    public Optional<String> failureOf(Tablet tablet) {
        return Optional.ofNullable(failures.get(tablet));
    }

    /** A random time up to the given one. */
    public Duration spread(Duration most) {
        return Duration.ofNanos(env.loop().random().nextLong(most.toNanos() + 1));
    }
}
