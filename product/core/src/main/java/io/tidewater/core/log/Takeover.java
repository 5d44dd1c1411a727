package io.tidewater.core.log;

import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Segment;
import io.tidewater.core.format.ShardId;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.log.LossGuard.Finding;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.TakeoverPhase;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to become a shard's owner. It has four phases, each a method below: {@link #load} the log, {@link #judge} its last
 * claim, store this node's {@link #claim}, and {@link #confirm} that the claim is real (rules R3 and R4). Losing a race leads back to an
 * earlier phase. docs/takeover.md follows the whole path, with its races. Runs on the loop.
 */
public final class Takeover<S extends LogState> {
    private static final Duration SECOND_THOUGHT = Duration.ofMillis(100);

    /** A dead owner's last write may take one position. An owner that takes this many is alive. */
    private static final int MOST_RACES = 2;

    /** What to do about the claim that a shard already has. It decides who tries, never who owns. */
    public enum Verdict {
        DISPLACE,
        YIELD,
        /** Ask again shortly. */
        UNSURE
    }

    /** Gives the verdict on the shard's last claim, if it has one, which this attempt has been looking at for {@code waited}. */
    public interface Judge {
        Verdict judge(LogRecord.@Nullable Claim claim, Duration waited);
    }

    /** How the attempt ended. */
    public sealed interface Outcome<S> {}

    /** The state's last claim names this node, and has not been served under before. */
    public record Won<S extends LogState>(S state, long snapshotPosition) implements Outcome<S> {
        public long objectsReplayed() {
            return state.position() - snapshotPosition;
        }
    }

    public record Yielded<S>() implements Outcome<S> {}

    public record FoundSplit<S>() implements Outcome<S> {}

    /** The shard does not exist, since this ancestor has not split. A loss may have undone that. */
    public record FoundNoSplit<S>(ShardId ancestor) implements Outcome<S> {}

    private final Environment env;
    private final Replay<S> replay;
    private final ShardId shard;
    private final LogRecord.Claim mine;
    private final long servedEpoch;
    private final Judge judge;
    private final LossGuard.OfTakeover<S> guard;
    private final PhaseClock clock;

    private long judgedEpoch = -1;
    private long judgedSinceNanos;

    /** How many positions of the present segment this attempt has lost to its owner. */
    private int racesLost;

    /** @param servedEpoch the last epoch at which this run of the node served the shard, or 0 */
    public Takeover(
            Environment env,
            Replay<S> replay,
            LossGuard guard,
            PhaseClock clock,
            ShardId shard,
            LogRecord.Claim mine,
            long servedEpoch,
            Judge judge) {
        this.env = env;
        this.replay = replay;
        this.shard = shard;
        this.mine = mine;
        this.servedEpoch = servedEpoch;
        this.judge = judge;
        this.guard = guard.beginTakeover(shard, replay);
        this.clock = clock;
    }

    /** Completes on the loop. If it fails, a claim may still land, and a later attempt will find it. */
    public CompletableFuture<Outcome<S>> run() {
        return load(replay.load(shard));
    }

    /** For the node that has just split the parent, and need not read back what it holds. */
    public CompletableFuture<Outcome<S>> runAfterSplit(Snapshot parent) {
        return load(replay.inherit(shard, parent));
    }

    /** Waits until the replay, which may have been begun elsewhere, has reached the log's end. */
    public CompletableFuture<Outcome<S>> load(CompletableFuture<Replay.Result<S>> replaying) {
        clock.enter(TakeoverPhase.LOAD);
        return unlessGuardObjects(guard.checkReplay(replaying), this::finishLoading);
    }

    private CompletableFuture<Outcome<S>> finishLoading(Replay.Result<S> replayed) {
        return env.loop().resume(saveInherited(replayed)).thenCompose(this::judge);
    }

    /** A child's log is meaningless without its first state, so that is stored before any claim. */
    private CompletableFuture<Replay.Result<S>> saveInherited(Replay.Result<S> replayed) {
        Snapshot first = replayed.inherited();
        if (first == null) {
            return Futures.completed(replayed);
        }
        return Futures.supplyAsync(first::encode, env.background())
                .thenCompose(bytes -> env.store().upload(first.key(), bytes))
                .thenApply(_ -> replayed);
    }

    /** Looks at how the log ends, and decides whether to claim it, to confirm a claim that is there, or to give up. */
    private CompletableFuture<Outcome<S>> judge(Replay.Result<S> replayed) {
        clock.enter(TakeoverPhase.JUDGE);
        return replayed.state().isSplit()
                ? Futures.completed(new FoundSplit<S>())
                : unlessGuardObjects(guard.checkLength(replayed), this::judgeLastClaim);
    }

    private CompletableFuture<Outcome<S>> judgeLastClaim(Replay.Result<S> replayed) {
        S state = replayed.state();
        LogRecord.Claim last = state.claim();
        if (mine.equals(last) && state.epoch() > servedEpoch) {
            return confirm(replayed);
        }
        if (state.epoch() != judgedEpoch) {
            judgedEpoch = state.epoch();
            judgedSinceNanos = env.loop().nanoTime();
        }
        return switch (judge.judge(last, Duration.ofNanos(env.loop().nanoTime() - judgedSinceNanos))) {
            case YIELD -> Futures.completed(new Yielded<S>());
            case UNSURE -> env.loop().sleep(SECOND_THOUGHT).thenCompose(_ -> judge(replayed));
            // A link at the end may have landed in a trimmed hole. Nothing may be written in the segment that it names,
            // since every object is evidence of how far the log has come.
            case DISPLACE -> state.endsWithFence() ? unlessOvertaken(replayed, () -> claim(replayed)) : claim(replayed);
        };
    }

    /** Stores the link at the log's next position. Whatever that position then holds is applied, and the log is judged again. */
    private CompletableFuture<Outcome<S>> claim(Replay.Result<S> replayed) {
        clock.enter(TakeoverPhase.CLAIM);
        S state = replayed.state();
        // The first segment's epoch may yet change, and a link with the wrong one would end the log for good.
        if (racesLost >= MOST_RACES && !state.chain().last().equals(Segment.FIRST)) {
            racesLost = 0;
            return headOff(state, 2L * ShardLog.MOST_IN_FLIGHT)
                    .thenCompose(_ -> load(replay.resume(shard, Futures.completed(replayed))));
        }
        return env.loop().resume(link(state, state.position() + 1)).thenCompose(object -> {
            if (!state.isContinuedBy(object)) {
                return startOver(replayed);
            }
            state.apply(object);
            racesLost = object.holdsClaim() ? 0 : racesLost + 1;
            boolean behindMyself = state.epoch() <= servedEpoch && object.holdsClaim();
            return behindMyself ? startOver(replayed) : judge(replayed);
        });
    }

    /**
     * A busy owner always has the first free position in flight, and writes faster than lost races are read. So a link goes
     * ahead of it, four times as far each time, until one is stored. The owner cannot pass that, and whichever link comes first counts.
     */
    private CompletableFuture<Void> headOff(S state, long lead) {
        return env.loop()
                .resume(link(state, state.position() + lead))
                .thenCompose(there -> there.holdsClaim() ? Futures.done() : headOff(state, 4 * lead));
    }

    /** Gives what the position then holds. */
    private CompletableFuture<LogObject> link(S state, long position) {
        LogObject link = new LogObject(
                        shard.name(),
                        state.chain().placeOf(position),
                        state.position(),
                        state.epoch() + 1,
                        env.loop().wallMillis(),
                        null,
                        List.of(mine))
                .linkingTo(state.folder().bucket());
        return env.store()
                .create(link.key(), link.encode(env.level().current()))
                .thenApplyAsync(
                        rival -> rival.map(bytes -> LogObject.decode(link.key(), bytes))
                                .orElse(link),
                        env.background());
    }

    /**
     * Rule R4. A position is also free if it has been trimmed, so the claim counts only if no newer snapshot has appeared. The
     * guard's reads run beside that listing.
     */
    private CompletableFuture<Outcome<S>> confirm(Replay.Result<S> claimed) {
        clock.enter(TakeoverPhase.CONFIRM);
        CompletableFuture<Finding<S>> finding = guard.checkClaim(claimed);
        return unlessOvertaken(
                claimed,
                () -> unlessGuardObjects(
                        finding, checked -> checked.equals(claimed) ? win(claimed) : finishLoading(checked)));
    }

    private CompletableFuture<Outcome<S>> win(Replay.Result<S> claimed) {
        guard.won(claimed.state());
        return Futures.completed(new Won<S>(claimed.state(), claimed.snapshotPosition()));
    }

    private CompletableFuture<Outcome<S>> unlessOvertaken(
            Replay.Result<S> replayed, Supplier<CompletableFuture<Outcome<S>>> next) {
        return env.loop()
                .resume(replay.isOvertaken(replayed))
                .thenCompose(overtaken -> overtaken ? startOver(replayed) : next.get());
    }

    private CompletableFuture<Outcome<S>> unlessGuardObjects(
            CompletableFuture<Finding<S>> check, Function<Replay.Result<S>, CompletableFuture<Outcome<S>>> next) {
        return check.thenCompose(finding -> switch (finding) {
            case Finding.GoOn<S>(Replay.Result<S> replayed) -> next.apply(replayed);
            case Finding.StartOver<S>(Replay.Result<S> replayed) -> startOver(replayed);
            case Finding.GiveUp<S>(Outcome<S> outcome) -> Futures.completed(outcome);
        });
    }

    private CompletableFuture<Outcome<S>> startOver(Replay.Result<S> replayed) {
        return load(replay.reload(replayed));
    }
}
