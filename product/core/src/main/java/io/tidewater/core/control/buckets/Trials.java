package io.tidewater.core.control.buckets;

import io.tidewater.api.time.Scheduler;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.Keys;
import io.tidewater.core.format.UploadKey;
import io.tidewater.store.ObjectStore;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Requests that change nothing, by which two nodes find out whether the store treats them alike. Runs on the loop. */
public final class Trials {
    private static final int MOST_BYTES = 32 << 20;
    private static final Duration FIRST_REPEAT = Duration.ofSeconds(15);
    private static final Duration LAST_REPEAT = Duration.ofMinutes(30);

    private final ObjectStore store;
    private final Scheduler loop;
    private final Map<String, Scheduler.Timer> deletions = new HashMap<>();

    public Trials(ObjectStore store, Scheduler loop) {
        this.store = store;
        this.loop = loop;
    }

    /** Makes the request that a peer asks for, or that this node has asked of a peer. */
    public CompletableFuture<?> run(Call<Reply.Done> trial) {
        return trial instanceof Call.ProbeBucket probe
                ? store.probe(probe.bucket())
                // A caller that gives up must not cancel the cleaning.
                : imitate((Call.TryRequest) trial).copy();
    }

    /** Reads a byte of the object, lists the folder, or writes as many zeros, once, and takes them away again. */
    private CompletableFuture<?> imitate(Call.TryRequest like) {
        if (!like.writes()) {
            return like.key().endsWith("/") ? store.peekAfter(like.key(), "") : store.peek(like.key(), 0, 1);
        }
        var zeros = new byte[sizeOf(like)];
        Optional<String> key = keyBeside(like);
        if (key.isEmpty()) {
            // The protocol lists its other folders, which must hold nothing foreign.
            return fill(store.probeKey(store.buckets().numberOf(like.key()).orElse(0)), zeros);
        }
        return write(key.get(), zeros);
    }

    /** For a trial that a peer has not answered. It may have made its write, and ended before it could take that away. */
    public void cleanUpAfter(Call<Reply.Done> trial) {
        if (trial instanceof Call.TryRequest like && like.writes()) {
            keyBeside(like).ifPresent(key -> delete(key, FIRST_REPEAT));
        }
    }

    private static int sizeOf(Call.TryRequest like) {
        return Math.clamp(like.sizeBytes(), 0, MOST_BYTES);
    }

    private static Optional<String> keyBeside(Call.TryRequest like) {
        return Keys.trialBeside(like.key())
                .or(() -> UploadKey.of(like.key())
                        .map(_ -> siblingOf(like.key(), sizeOf(like)))
                        .filter(key -> !key.equals(like.key())));
    }

    /** Whether this is what a trial writes. */
    public static boolean isTrial(byte[] content) {
        return Arrays.equals(content, new byte[content.length]);
    }

    /** The zeros go once the trials have ended. A second write at once would be one too many for some stores. */
    private CompletableFuture<?> fill(String probe, byte[] zeros) {
        replaceTimer(probe, loop.schedule(FIRST_REPEAT, () -> store.delete(List.of(probe))));
        return store.overwrite(probe, zeros);
    }

    private CompletableFuture<?> write(String key, byte[] zeros) {
        return store.overwrite(key, zeros).whenCompleteAsync((_, _) -> delete(key, FIRST_REPEAT), loop);
    }

    /**
     * A policy can go by folder or by ending, so both are kept. No upload ever gets this number, so a trial that is left
     * behind is swept as an orphan once its epoch has ended.
     */
    private static String siblingOf(String upload, int sizeBytes) {
        return upload.replaceFirst("(?<=[/-])\\d{12}-[^/]*?(\\.\\w+)?$", "999999999999-trial" + sizeBytes + "$1");
    }

    /** A write that failed, here or at the peer, may land yet, so the deletion is repeated ever more seldom. */
    private void delete(String key, Duration again) {
        store.delete(List.of(key));
        replaceTimer(
                key,
                again.compareTo(LAST_REPEAT) > 0
                        ? null
                        : loop.schedule(again, () -> delete(key, again.multipliedBy(2))));
    }

    private void replaceTimer(String key, Scheduler.@Nullable Timer next) {
        Scheduler.Timer earlier = next == null ? deletions.remove(key) : deletions.put(key, next);
        if (earlier != null) {
            earlier.cancel();
        }
    }
}
