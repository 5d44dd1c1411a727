package io.tidewater.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Several put-if-absents of one new key, timed so that more than one wins on a store that looks first and writes
 * afterwards. Each body stops before its last byte until the store has had time to look for them all. All but one then end
 * together, for a store that looks only once it has a whole body. The last ends after their answers, as a paused owner's
 * write would.
 */
final class FenceRace {
    private static final int RACERS = 4;
    private static final Duration TIME_TO_LOOK = Duration.ofMillis(30);

    /** A store that serves few requests at a time may answer nothing else until a racer has ended. */
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);

    /** A store that locks the key before it reads a body may keep the others waiting for the last. */
    private static final Duration LONGEST_LEAD = Duration.ofMillis(200);

    /** The key that was raced for, and the bodies that the store said it had stored. */
    record Outcome(String key, List<byte[]> winners) {}

    private static final class Racer {
        final byte[] body;
        final CompletableFuture<Boolean> paused = new CompletableFuture<>();
        final CompletableFuture<Boolean> resumed = new CompletableFuture<>();
        final CompletableFuture<Boolean> reply;

        Racer(Bucket bucket, String key, int number) {
            body = "racer %d for %s".formatted(number, key).getBytes(UTF_8);
            reply = bucket.putIfAbsentSlowly(key, body, () -> {
                paused.complete(true);
                return resumed;
            });
        }

        boolean won() {
            return reply.state() == CompletableFuture.State.SUCCESS && reply.resultNow();
        }
    }

    private FenceRace() {}

    /**
     * Fails if nobody has won and some racer has failed. Losers may fail, since some stores take only one write a second to
     * a key. Cancelling the outcome abandons every request.
     */
    static CompletableFuture<Outcome> run(Bucket bucket, String key) {
        List<Racer> all = IntStream.range(0, RACERS)
                .mapToObj(number -> new Racer(bucket, key, number))
                .toList();
        List<Racer> leaders = all.subList(0, RACERS - 1);
        CompletableFuture<Outcome> outcome = settled(
                        all.stream().map(racer -> CompletableFuture.anyOf(racer.paused, racer.reply)))
                // Once a later request has been there and back, the racers' headers have arrived.
                .thenCompose(_ -> settled(Stream.of(bucket.get(key + "-absent"))))
                .completeOnTimeout(null, LONGEST_PAUSE.toMillis(), TimeUnit.MILLISECONDS)
                .thenCompose(_ -> answeredOr(all, TIME_TO_LOOK))
                .thenCompose(_ -> {
                    leaders.forEach(racer -> racer.resumed.complete(true));
                    return answeredOr(leaders, LONGEST_LEAD);
                })
                .thenCompose(_ -> {
                    all.getLast().resumed.complete(true);
                    return answered(all);
                })
                .thenCompose(_ -> {
                    List<byte[]> winners = all.stream()
                            .filter(Racer::won)
                            .map(racer -> racer.body)
                            .toList();
                    return CompletableFuture.allOf(all.stream()
                                    .filter(_ -> winners.isEmpty())
                                    .map(racer -> racer.reply)
                                    .toArray(CompletableFuture[]::new))
                            .thenApply(_ -> new Outcome(key, winners));
                });
        outcome.whenComplete((_, _) -> all.forEach(racer -> racer.reply.cancel(true)));
        return outcome;
    }

    private static CompletableFuture<Void> answeredOr(List<Racer> racers, Duration time) {
        return answered(racers).completeOnTimeout(null, time.toMillis(), TimeUnit.MILLISECONDS);
    }

    private static CompletableFuture<Void> answered(List<Racer> racers) {
        return settled(racers.stream().map(racer -> racer.reply));
    }

    private static CompletableFuture<Void> settled(Stream<? extends CompletableFuture<?>> futures) {
        return CompletableFuture.allOf(
                futures.map(each -> each.handle((_, _) -> true)).toArray(CompletableFuture[]::new));
    }
}
