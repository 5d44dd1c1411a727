package io.tidewater.store.cloud;

import static io.tidewater.api.time.Futures.await;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.time.Futures;
import io.tidewater.api.time.Scheduler;
import io.tidewater.store.BlockingBucket;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.RefusedException;
import io.tidewater.store.RetryingStore;
import io.tidewater.store.StoreProbe;
import io.tidewater.store.Striping;
import io.tidewater.store.http.HttpBucket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tests one bucket for all that Tidewater needs of any store, through the nodes' own code. It writes only under {@code probes/},
 * and deletes what it wrote, so a cluster may be using the bucket. Methods block.
 */
public final class Contract {
    private static final int RACES = 30;
    private static final int RACERS = 8;
    private static final int MORE_THAN_A_PAGE = 1100;

    /** Beyond this, stores refuse signatures. */
    private static final Duration MOST_SKEW = Duration.ofMinutes(15);

    /** Some stores take no two writes to a key that are closer than a second. */
    private static final Duration BETWEEN_OVERWRITES = Duration.ofMillis(1200);

    /** How a check ended. */
    public enum Verdict {
        PASSED,
        FAILED,
        SKIPPED
    }

    /** One check's outcome. The detail says why it did not pass, and is empty if it did. */
    public record Finding(String check, Verdict verdict, String detail) {}

    private final HttpBucket bucket;
    private final BlockingBucket blocking;
    private final ObjectStore store;
    private final Scheduler scheduler;
    private final Consumer<Finding> listener;
    private final String folder = Striping.PROBES + "test-" + UUID.randomUUID() + "/";

    Contract(HttpBucket bucket, Scheduler scheduler, Consumer<Finding> listener) {
        this.bucket = bucket;
        this.blocking = new BlockingBucket(bucket);
        this.store = new RetryingStore(bucket, scheduler);
        this.scheduler = scheduler;
        this.listener = listener;
    }

    /** Ends after the first check if that fails, since each of the others would only wait for its own refusal. */
    void run() {
        if (!check("a node's tests at its start", () -> StoreProbe.testBeforeFirstUse(blocking))) {
            return;
        }
        check("objects come back as they were stored", this::objects);
        check("ranges", this::ranges);
        check("a missing object is told from an error", this::missingObjects);
        check("an overwrite is seen at once", this::overwrites);
        check("put-if-absent has one winner in every race", this::races);
        check("listings are whole and in order, also after a key", this::listings);
        check("keys may hold any text", this::oddKeys);
        check("answers have a Date that agrees with this machine", this::dates);
        check("a damaged body is refused", this::checksums);
        if (await(bucket.urlKeySettled())) {
            check("signed URLs", this::signedUrls);
        } else {
            listener.accept(new Finding(
                    "signed URLs",
                    Verdict.SKIPPED,
                    "these credentials sign none, so scans pass files through the nodes"));
        }
        check("deleted objects are gone", this::deletions);
    }

    private boolean check(String name, Runnable steps) {
        try {
            steps.run();
        } catch (RuntimeException e) {
            listener.accept(new Finding(
                    name,
                    Verdict.FAILED,
                    String.valueOf(TidewaterException.from(e).getMessage())));
            return false;
        }
        listener.accept(new Finding(name, Verdict.PASSED, ""));
        return true;
    }

    private void objects() {
        for (int size : new int[] {0, 1, 70_000, 1 << 20, 9_000_001}) {
            var bytes = new byte[size];
            new Random(size).nextBytes(bytes);
            String key = stored("size-" + size, bytes);
            require(Arrays.equals(await(store.get(key)), bytes), "an object of " + size + " bytes came back changed");
        }
    }

    private void ranges() {
        String key = stored("ranges", new byte[] {0, 1, 2, 3, 4});
        require(holds(store.peek(key, 1, 3), new byte[] {1, 2, 3}), "a range inside an object is wrong");
        require(holds(store.peek(key, 4, 3), new byte[] {4}), "a range across an object's end is wrong");
        require(holds(store.peek(key, 5, 3), new byte[0]), "a range beyond an object's end is not empty");
        require(
                holds(store.peek(stored("empty", new byte[0]), 0, 1), new byte[0]),
                "a range of an empty object is not empty");
    }

    private void missingObjects() {
        String key = folder + "never-stored";
        require(
                await(store.find(key)).isEmpty() && await(store.peek(key, 0, 3)).isEmpty(),
                "it gives an object that was never stored");
        await(store.delete(List.of(key)));
    }

    private void overwrites() {
        String key = stored("overwritten", new byte[] {1});
        await(scheduler.sleep(BETWEEN_OVERWRITES));
        blocking.put(key, new byte[] {2});
        require(holds(store.find(key), new byte[] {2}), "a read after an overwrite gave the old bytes");
    }

    private void races() {
        await(Futures.all(IntStream.range(0, RACES)
                .mapToObj(number -> race(folder + "race-" + number))
                .toList()));
    }

    private CompletableFuture<Void> race(String key) {
        List<CompletableFuture<Optional<byte[]>>> racers = IntStream.range(0, RACERS)
                .mapToObj(racer -> store.create(key, new byte[] {(byte) racer}))
                .toList();
        return Futures.all(racers).thenCompose(_ -> store.get(key)).thenAccept(held -> {
            for (int racer = 0; racer < RACERS; racer++) {
                byte[] believed = racers.get(racer).resultNow().orElse(new byte[] {(byte) racer});
                require(Arrays.equals(believed, held), "two writers were told different things of who had won " + key);
            }
        });
    }

    /** Stores that keep real folders sort the slash apart from the characters around it. */
    private void listings() {
        String top = folder + "listed/";
        List<String> keys = Stream.concat(
                        Stream.of("Z", "a-1", "a.1", "a/1", "a0"),
                        IntStream.range(0, MORE_THAN_A_PAGE).mapToObj("log/%05d"::formatted))
                .map(name -> top + name)
                .toList();
        await(Futures.all(
                keys.stream().map(key -> store.upload(key, new byte[1])).toList()));
        stored("listed0", new byte[1]);
        requireListed(top, "", keys);
        requireListed(top, keys.get(2), keys.subList(3, keys.size()));
        requireListed(top + "log/", top + "log/01097", keys.subList(keys.size() - 2, keys.size()));
        requireListed(top + "log/", top + "log/01097x", keys.subList(keys.size() - 2, keys.size()));
        requireListed(top, keys.getLast(), List.of());
    }

    private void requireListed(String prefix, String after, List<String> expected) {
        List<String> listed = await(store.list(prefix, after, Integer.MAX_VALUE));
        require(
                listed.equals(expected),
                "a listing of %s%s gave %d keys, which are not the %d that are there, in order"
                        .formatted(prefix, after.isEmpty() ? "" : " after " + after, listed.size(), expected.size()));
    }

    private void oddKeys() {
        for (String name :
                List.of("nodes/127.0.0.1:7400", "day=2024-01-01/a b+c", "<&>\"'", "50%2F?x=1#y;z", "naïve-日本")) {
            String key = stored(name, new byte[] {7});
            require(holds(store.find(key), new byte[] {7}), "it cannot read " + key);
            requireListed(key, "", List.of(key));
            await(store.delete(List.of(key)));
            require(await(store.find(key)).isEmpty(), "it cannot delete " + key);
        }
    }

    private void dates() {
        await(store.list(folder, "", 1));
        long own = System.currentTimeMillis();
        long off = store.storeTime(folder)
                .map(time -> Math.abs(time.nearestTo(own) - own))
                .orElseThrow(() -> unmet("its listings have no Date, by which nodes check their clocks"));
        require(off < MOST_SKEW.toMillis(), "its clock and this machine's differ by " + off / 1000 + " s");
    }

    private void checksums() {
        String key = folder + "damaged";
        Throwable refusal = await(bucket.putDamaged(key, new byte[] {1, 2, 3}, new byte[] {1, 2, 4})
                .handle((_, failure) -> failure));
        require(await(store.find(key)).isEmpty(), "it stored a body that did not match its checksum");
        require(
                refusal instanceof RefusedException,
                "it did not refuse a body that did not match its checksum: "
                        + Objects.requireNonNullElse(refusal, "it succeeded"));
    }

    private void signedUrls() {
        String key = stored("a b/signed", new byte[] {0, 1, 2, 3, 4});
        require(holds(bucket.getRangeByUrl(key, 1, 2), new byte[] {1, 2}), "a signed URL does not read its object");
    }

    private void deletions() {
        await(store.delete(await(store.list(folder))));
        requireListed(folder, "", List.of());
        require(await(store.find(folder + "ranges")).isEmpty(), "a deleted object can still be read");
    }

    private String stored(String name, byte[] bytes) {
        await(store.upload(folder + name, bytes));
        return folder + name;
    }

    private static boolean holds(CompletableFuture<Optional<byte[]>> read, byte[] expected) {
        return await(read).filter(bytes -> Arrays.equals(bytes, expected)).isPresent();
    }

    private static void require(boolean met, String otherwise) {
        if (!met) {
            throw unmet(otherwise);
        }
    }

    private static TidewaterException unmet(String fault) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, fault);
    }
}
