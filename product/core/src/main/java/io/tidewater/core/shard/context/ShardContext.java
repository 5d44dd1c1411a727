package io.tidewater.core.shard.context;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.lease.Workers;
import io.tidewater.core.log.LossGuard;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.port.Lake;
import io.tidewater.core.port.WrittenPositions;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Settings;
import io.tidewater.core.runtime.Stalls;
import io.tidewater.core.runtime.Timing;
import io.tidewater.core.shard.state.Agenda;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.store.Due;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * What the parts of one served shard have in common, from its claim until its log closes. Whatever is started through it
 * stops then. Runs on the loop, and so do the futures that it returns.
 */
@SuppressWarnings("UndefinedEquals") // Futures are keys by identity.
public final class ShardContext {
    private final ShardState state;
    private final ShardLog log;
    private final Uploads uploads;
    private final StagedLists stagedLists;
    private final Environment env;
    private final LossGuard lossGuard;
    private final Settings settings;
    private final Duration logStall;
    private final Counters counters;
    private final Caller caller;
    private final Stalls stalls;
    private final Failures failures;
    private final Chores chores;
    private final Set<CompletableFuture<?>> calls = new LinkedHashSet<>();
    private final Set<CompletableFuture<?>> inThisBucket = new LinkedHashSet<>();

    public ShardContext(
            ShardState state,
            Environment env,
            LossGuard lossGuard,
            Settings settings,
            Counters counters,
            Caller caller,
            Stalls stalls,
            Supplier<Duration> gather) {
        this.state = state;
        this.log = new ShardLog(state, env, lossGuard, counters, settings.retention(), gather, settings.quietGather());
        this.stagedLists = new StagedLists(env);
        this.uploads = new Uploads(state, env.store(), counters.usage());
        this.env = env;
        this.lossGuard = lossGuard;
        this.settings = settings;
        this.logStall = timing().logStall();
        this.counters = counters;
        this.caller = caller;
        this.stalls = stalls;
        this.failures = new Failures(state.shard(), log);
        log.onClose(() -> List.copyOf(calls).forEach(call -> call.cancel(false)));
        log.onMove(() ->
                List.copyOf(inThisBucket).forEach(work -> work.completeExceptionally(new LogMoved(state.shard()))));
        this.chores = new Chores(state.shard(), env.loop(), log, stalls, failures);
        log.onApplied(this::keepWrittenPosition);
    }

    /** A fence acknowledges nothing, and may have landed where the log had been trimmed. */
    private void keepWrittenPosition() {
        String origin = state.origin();
        if (origin != null && !state.endsWithFence()) {
            long position = state.position();
            env().writtenPositions()
                    .keep(new WrittenPositions.WrittenPosition(
                            state.shard().name(),
                            state.keyAt(position),
                            position,
                            state.writtenAtMillis(),
                            state.incarnation(),
                            origin));
        }
    }

    /** Snapshots expire by their times, which never go back, so one from a wrong clock would empty a table's history. */
    public long commitTimeMillis() {
        long own = env().loop().wallMillis();
        return env().store()
                .storeTime(state.folder().log())
                .map(time -> time.nearestTo(own))
                .orElse(own);
    }

    public ShardState state() {
        return state;
    }

    public StagedLists stagedLists() {
        return stagedLists;
    }

    public ShardLog log() {
        return log;
    }

    /** The number of the bucket that the shard's log and packs go to now. */
    public int bucket() {
        return log.bucket();
    }

    /** The bucket that a job's files for this tablet go to, if that is one of several. */
    public int bucketForFilesOf(Tablet tablet) {
        return env.store().buckets().inUse() > 1 ? uploads.bucketOf(tablet.definition()) : Workers.Job.ANY_BUCKET;
    }

    public Uploads uploads() {
        return uploads;
    }

    public Environment env() {
        return env;
    }

    public LossGuard lossGuard() {
        return lossGuard;
    }

    public Settings settings() {
        return settings;
    }

    public Timing timing() {
        return new Timing(settings.failureTimeout());
    }

    public Counters counters() {
        return counters;
    }

    public Chores chores() {
        return chores;
    }

    /** A new agenda for one chore, which follows the log. */
    public Agenda newAgenda() {
        var agenda = new Agenda(state);
        log.onApplied(agenda::noteChanges);
        return agenda;
    }

    public Failures failures() {
        return failures;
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

    /** The same for work in the log's bucket, which is given up when the log leaves that. */
    public <T> CompletableFuture<T> resumeUnlessMoved(CompletableFuture<T> elsewhere) {
        CompletableFuture<T> outcome = resume(elsewhere);
        inThisBucket.add(outcome);
        return outcome.whenComplete((_, _) -> inThisBucket.remove(outcome));
    }

    /** Calls another shard, through any changes of its owner. Cancelling the result, on the loop, gives the call up. */
    public <R extends Reply> CompletableFuture<R> call(Call.Routed<R> call) {
        return log.isClosed() ? Futures.failed(log.moved()) : track(caller.call(call));
    }

    /** The same, given up after a while. */
    public <R extends Reply> CompletableFuture<R> call(Call.Routed<R> call, Duration patience) {
        return log.isClosed()
                ? Futures.failed(log.moved())
                : track(env.loop().cancelAfter(patience, caller.call(call)));
    }

    private <R> CompletableFuture<R> track(CompletableFuture<R> reply) {
        calls.add(reply);
        CompletableFuture<R> here = resume(reply);
        here.whenComplete((_, _) -> {
            calls.remove(reply);
            reply.cancel(false);
        });
        return here;
    }

    public Due dueNow(TableName table) {
        return new Due(env.loop().nanoTime(), table.namespace());
    }

    /** Stores the objects, and releases each one's body as its upload ends. */
    public CompletableFuture<Void> upload(List<Lake.Upload> objects, Due due) {
        return resume(uploadElsewhere(objects, due));
    }

    /** The same, but the result completes on the store's thread. Both may be called from any thread. */
    public CompletableFuture<Void> uploadElsewhere(List<Lake.Upload> objects, Due due) {
        var uploads = new CompletableFuture<?>[objects.size()];
        for (int i = 0; i < uploads.length; i++) {
            Lake.Upload object = objects.get(i);
            uploads[i] = env.store()
                    .upload(object.key(), object.body(), due)
                    .whenComplete((_, _) -> object.body().release());
        }
        return Futures.allOf(uploads);
    }

    /** A log whose bucket is lost tries for ever. */
    public boolean logIsStuck() {
        return log.waitingForStore().compareTo(logStall) > 0;
    }

    /**
     * An idle owner writes nothing, so it never meets the claim of a successor that died before it could be heard of. The
     * shard would look served while the successor's rows lay unmerged. That claim is at the next position for ever.
     */
    public CompletableFuture<Void> lookForSuccessor() {
        long next = state.position() + 1;
        return resume(env.store().find(state.keyAt(next)))
                .thenCompose(found -> found.isPresent() && log.nextUnsent() == next
                        ? log.barrier(ShardLog.Pace.GATHER)
                        : Futures.done());
    }
}
