package io.tidewater.core.pack;

import io.tidewater.api.time.Futures;
import io.tidewater.core.format.snapshot.Snapshot;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Copies other nodes' packs into the cache, where there is room to spare. It fetches one piece at a time, which is
 * several times the rate at which packs are made and too slow to be felt. Runs on the loop.
 */
public final class PackMirror {
    private static final int PIECE_BYTES = 8 << 20;

    /** A backfill's batches are each a pack, and are merged before they are this old. */
    private static final Duration LEAST_AGE = Duration.ofSeconds(3);

    private final Environment env;
    private final Counters counters;
    private final BooleanSupplier mustWait;

    /** Packs that were copied, or that could not be. None is tried twice. */
    private final Set<String> tried = new LinkedHashSet<>();

    private final Map<String, Long> seenNanos = new HashMap<>();
    private final List<byte[]> pieces = new ArrayList<>();
    private List<Snapshot.Pack> wanted = List.of();
    private Snapshot.@Nullable Pack current;
    private boolean busy;

    public PackMirror(Environment env, Counters counters, BooleanSupplier mustWait) {
        this.env = env;
        this.counters = counters;
        this.mustWait = mustWait;
    }

    /** Names the packs to copy, in order. */
    public void keep(List<Snapshot.Pack> packs) {
        wanted = packs;
        Set<String> keys = packs.stream().map(Snapshot.Pack::key).collect(Collectors.toSet());
        tried.retainAll(keys);
        seenNanos.keySet().retainAll(keys);
        long now = env.loop().nanoTime();
        keys.forEach(key -> seenNanos.putIfAbsent(key, now));
    }

    /** Goes on copying, unless it must wait. */
    public void advance() {
        if (busy || mustWait.getAsBoolean()) {
            return;
        }
        if (current != null && wanted.contains(current)) {
            await(current, copyPiece(current));
            return;
        }
        pieces.clear();
        long now = env.loop().nanoTime();
        Snapshot.Pack next = wanted.stream()
                .filter(pack -> !tried.contains(pack.key())
                        && now - seenNanos.getOrDefault(pack.key(), now) >= LEAST_AGE.toNanos())
                .findFirst()
                .orElse(null);
        current = next;
        if (next != null) {
            await(next, env.offload(() -> !env.cache().wantsSpare(next.key(), next.sizeBytes())));
        }
    }

    /** A pack that fails is left to be read in ranges, by a reader that can report what is wrong with it. */
    private void await(Snapshot.Pack pack, CompletableFuture<Boolean> finished) {
        busy = true;
        finished.whenComplete((done, failure) -> {
            busy = false;
            if (failure != null || done) {
                tried.add(pack.key());
                current = null;
                pieces.clear();
            }
            advance();
        });
    }

    private CompletableFuture<Boolean> copyPiece(Snapshot.Pack pack) {
        int offset = pieces.size() * PIECE_BYTES;
        int length = Math.min(PIECE_BYTES, pack.sizeBytes() - offset);
        return env.loop()
                .resume(env.store().getRange(pack.key(), offset, length))
                .thenCompose(piece -> {
                    pieces.add(piece);
                    if (offset + length < pack.sizeBytes()) {
                        return Futures.completed(false);
                    }
                    List<byte[]> whole = List.copyOf(pieces);
                    return env.loop()
                            .resume(Futures.supplyAsync(() -> env.cache().putSpare(pack.key(), whole), env.chores()))
                            .thenApply(kept -> {
                                counters.add(Counters.Count.PACKS_MIRRORED, kept ? 1 : 0);
                                return true;
                            });
                });
    }
}
