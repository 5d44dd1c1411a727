package io.tidewater.core.loss;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.LogFolder;
import io.tidewater.core.format.LogPlace;
import io.tidewater.core.format.record.LogObject;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.log.BrokenLog;
import io.tidewater.core.log.LaterOwner;
import io.tidewater.core.log.LogState;
import io.tidewater.core.log.LossGuard;
import io.tidewater.core.runtime.Environment;
import io.tidewater.store.ObjectStore;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Notices when the store has lost some of a segment's objects, as a bucket does that is wound back under running nodes.
 * Put-if-absent cannot: the next position is free either way. Winding back takes the object that landed last, so each check
 * reads back part of every object that may have been the last at some time since the check before. That is two, unless writes
 * have overlapped. That they exist is not enough, since another's link may have taken a lost position. Runs on the loop, one
 * check at a time.
 */
final class RollbackDetector implements LossGuard.OfSegment {
    /**
     * A stored object.
     *
     * @param counted every position through this one landed before it
     * @param check is given the last position that is stored
     */
    private record ReadBack(long position, long counted, LongFunction<CompletableFuture<Void>> check) {}

    private final Environment env;
    private final String shard;
    private final String endOfIncarnation;
    private final Deque<ReadBack> recent = new ArrayDeque<>();

    /** A restore that takes a while deletes what it listed at its start, which by its end is well behind the log's. */
    private ReadBack anchor;

    private long anchoredNanos;
    private final long beganNanos;
    private final boolean hasMoved;
    private final LongFunction<CompletableFuture<Void>> linkCheck;
    private @Nullable Long firstStoredNanos;

    /** The link was there after the segment's first object was, so that object bears witness from now on. */
    private volatile boolean linkSeen;

    /** A reading that no write waited for has missed the link. */
    private volatile boolean linkInDoubt;

    /** The state ends with the segment's link. What lies before that was checked before the link counted. */
    RollbackDetector(Environment env, LogState state) {
        this.env = env;
        this.shard = state.shard().name();
        this.endOfIncarnation =
                Keys.ended(state.folder().numberAmong(env.store().buckets()), state.shard(), state.incarnation());
        this.hasMoved = !state.chain()
                .placeOf(state.position())
                .segment()
                .folderOf(shard)
                .equals(state.folder());
        this.linkCheck = checkOfLink(state);
        LogFolder folder = state.folder();
        this.anchor = new ReadBack(
                state.position(), state.position() - 1, hasMoved ? end -> checkMove(folder, end) : linkCheck);
        this.beganNanos = env.loop().nanoTime();
        this.anchoredNanos = beganNanos;
        recent.add(anchor);
    }

    /** An object is told from any other by its end, which has its checksum. */
    @Override
    public void stored(LogObject object, byte[] bytes) {
        if (firstStoredNanos == null) {
            firstStoredNanos = env.loop().nanoTime();
            if (hasMoved) {
                // Now, since the bucket that the log has left may be down by its next write.
                noted(linkCheck.apply(object.position())).whenComplete((_, failure) -> {
                    if (failure != null && TidewaterException.from(failure) instanceof BrokenLog) {
                        linkInDoubt = true;
                    }
                });
            }
        }
        int offset = bytes.length - Envelope.OVERHEAD_BYTES;
        byte[] end = Arrays.copyOfRange(bytes, offset, bytes.length);
        recent.add(new ReadBack(
                object.position(),
                object.countedWhenSent(),
                readBack(object.place(), offset, end.length, found -> Arrays.equals(found, end))));
    }

    @Override
    public CompletableFuture<Void> check(long counted) {
        long landedEarlier = recent.stream()
                .filter(witness -> witness.position() == counted)
                .mapToLong(ReadBack::counted)
                .findAny()
                .orElse(0);
        ReadBack newest = recent.getLast();
        boolean due = env.loop().nanoTime() - anchoredNanos >= INTERVAL.toNanos();
        Stream<CompletableFuture<Void>> readings = Stream.concat(
                        recent.reversed().stream(), Stream.of(due ? anchor : newest))
                .distinct()
                .map(earlier -> earlier.check().apply(newest.position()));
        CompletableFuture<Void> link =
                linkInDoubt && !linkSeen ? noted(linkCheck.apply(newest.position())) : Futures.done();
        return env.loop()
                .resume(Futures.allOf(Stream.concat(readings, Stream.of(link, requireLiveIncarnation()))
                        .toArray(CompletableFuture[]::new)))
                .thenRun(() -> {
                    recent.removeIf(earlier -> earlier.position() <= landedEarlier);
                    if (due) {
                        anchor = newest;
                        anchoredNanos = env.loop().nanoTime();
                    }
                });
    }

    /**
     * Rule R15. {@code accept-loss} cannot fence a segment whose end it does not know, and late copies of the lost objects may land
     * afterwards, so reading those back proves nothing. No clock shows that a node has slept either, so every check asks.
     */
    private CompletableFuture<Void> requireLiveIncarnation() {
        return env.store().peek(endOfIncarnation, 0, 1).thenAccept(found -> {
            if (found.isPresent()) {
                throw new BrokenLog(
                        ErrorCode.MOVED,
                        "accept-loss has ended its history, as " + endOfIncarnation
                                + " shows. If no node can keep the shard, run accept-loss again");
            }
        });
    }

    /** A predecessor may have written the link, so it is known by what it says and not by its bytes. */
    private LongFunction<CompletableFuture<Void>> checkOfLink(LogState state) {
        LogPlace place = state.chain().placeOf(state.position());
        LogPlace next = state.chain().placeOf(state.position() + 1);
        long epoch = state.epoch();
        LogRecord.Claim claim = state.claim();
        return readBack(place, 0, LogObject.FENCE_BYTES, found -> {
            try {
                LogObject link = LogObject.decode(place.keyIn(shard), found);
                return link.epoch() == epoch
                        && link.records().contains(claim)
                        && link.placeAfter().equals(next);
            } catch (TidewaterException _) {
                return false;
            }
        });
    }

    /**
     * The bucket that the log has left may be slow, so writes wait for the link only if the segment
     * has stood empty, as it does while its owner is paused. An accepted loss leaves a marker in every other bucket.
     */
    private CompletableFuture<Void> checkMove(LogFolder folder, long end) {
        return hasStoodEmpty() && !linkSeen
                ? Futures.allOf(LaterOwner.requireNone(env.store(), folder, end), noted(linkCheck.apply(end)))
                : LaterOwner.requireNone(env.store(), folder, end);
    }

    private CompletableFuture<Void> noted(CompletableFuture<Void> reading) {
        return firstStoredNanos == null ? reading : reading.thenRun(() -> linkSeen = true);
    }

    private boolean hasStoodEmpty() {
        return Objects.requireNonNullElseGet(firstStoredNanos, env.loop()::nanoTime) - beganNanos >= INTERVAL.toNanos();
    }

    private LongFunction<CompletableFuture<Void>> readBack(
            LogPlace place, int offset, int length, Predicate<byte[]> matches) {
        return end -> env.store()
                .peek(place.keyIn(shard), offset, length)
                .thenCompose(found -> found.filter(matches).isPresent()
                        ? Futures.done()
                        : requireTrimmed(env.store(), shard, place, end));
    }

    /** This owner's trim explains a missing object, and a stray link in its place. */
    static CompletableFuture<Void> requireTrimmed(ObjectStore store, String shard, LogPlace place, long end) {
        LogFolder folder = place.segment().folderOf(shard);
        return store.peekAfter(folder.snapshots(), folder.snapshotsAfter(place.position()))
                .thenAccept(later -> LaterOwner.requireOwn(
                        later.orElseThrow(() -> new BrokenLog(
                                ErrorCode.CORRUPT,
                                "the store has lost " + place.keyIn(shard) + ", which it had taken")),
                        end));
    }
}
