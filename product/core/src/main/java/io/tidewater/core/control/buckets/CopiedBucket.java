package io.tidewater.core.control.buckets;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.core.control.identity.Heartbeats;
import io.tidewater.core.format.Envelope;
import io.tidewater.core.format.HeartbeatCopies;
import io.tidewater.core.format.Keys;
import io.tidewater.store.BlockingBucket;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether one of two buckets is a copy, and the other in use. A copy has the original's {@code Identity}. But a
 * running node stores its heartbeat in every bucket, and says in each which beat the others last took. If it goes on
 * beating in one while the other lacks that beat, the two are not of one store. Only reads, and blocks.
 */
final class CopiedBucket {
    private static final int AT_ONCE = 64;
    private static final int LOOKS_PER_PACE = 10;
    private static final Duration LOOK_INTERVAL = Duration.ofMillis(500);

    /** A node that has stored nothing for this many of its paces is not running, and shows nothing. */
    private static final int PACES_WATCHED = 2;

    /** A run that gets this far past its presumed end is alive: the process that presumed so was a second one at its address. */
    private static final int MOST_LATE_BEATS = 50;

    /** A bucket, and its place among those that the cluster began with. */
    record Numbered(int number, BlockingBucket bucket) {
        boolean getsEveryBeat() {
            return number < Heartbeats.READ_COPIES;
        }

        List<String> addresses() {
            return bucket.firstKeys(Keys.currentHeartbeatsIn(Keys.heartbeatsIn(number))).stream()
                    .filter(key -> !key.endsWith("/"))
                    .map(Keys::addressOf)
                    .toList();
        }

        Reading read() {
            var pulses = new TreeMap<String, Pulse>();
            addresses().stream()
                    .gather(Gatherers.mapConcurrent(AT_ONCE, address -> Map.entry(address, pulseOf(address))))
                    .forEach(read -> read.getValue().ifPresent(pulse -> pulses.put(read.getKey(), pulse)));
            return new Reading(this, pulses);
        }

        boolean showsTheEndOf(Pulse pulse) {
            var note = Pattern.compile(Pattern.quote(Keys.endedRunsIn(number)) + "\\d+-(?:(\\d{1,18})-)?"
                    + Pattern.quote(pulse.status().run()));
            return bucket.firstKeys(Keys.endedRunsIn(number)).stream()
                    .map(note::matcher)
                    .filter(Matcher::matches)
                    .map(found -> found.group(1))
                    .anyMatch(beat -> beat == null || pulse.status().beat() <= Long.parseLong(beat) + MOST_LATE_BEATS);
        }

        Optional<Pulse> pulseOf(String address) {
            String key = Keys.heartbeat(Keys.heartbeatsIn(number), address);
            Optional<byte[]> stored = bucket.get(key);
            try {
                return stored.map(bytes -> Envelope.HEARTBEAT.readPart(key, bytes, Pulse.class));
            } catch (TidewaterException damaged) {
                return Optional.empty();
            }
        }
    }

    /** A bucket's heartbeats, by their nodes' addresses. One reading serves for comparisons with many buckets. */
    record Reading(Numbered bucket, Map<String, Pulse> pulses) {}

    record Status(String run, long beat) {}

    /** What matters here of a heartbeat. */
    record Pulse(Status status, HeartbeatCopies reach) {
        long beatTakenBy(Numbered other) {
            return other.number() >= reach.beats().size() ? 0 : reach.beats().get(other.number());
        }

        boolean isBorneOutBy(@Nullable Pulse held, Numbered other) {
            return held != null && isOfRun(held) && held.status.beat() >= beatTakenBy(other);
        }

        boolean follows(@Nullable Pulse earlier) {
            return earlier != null && isOfRun(earlier) && status.beat() > earlier.status.beat();
        }

        boolean isOfRun(Pulse other) {
            return status.run().equals(other.status.run());
        }
    }

    private CopiedBucket() {}

    /** Throws if it is so. Takes a few seconds only if the two disagree about a node. */
    static void ruleOut(Reading one, Numbered bucket) {
        Reading other = bucket.read();
        Stream.concat(doubts(one, other), doubts(other, one))
                .gather(Gatherers.mapConcurrent(AT_ONCE, check -> {
                    check.run();
                    return true;
                }))
                .forEach(_ -> {});
    }

    /** The readings are of different moments, so a beat that one lacks is only a reason to look again. */
    private static Stream<Runnable> doubts(Reading witness, Reading doubted) {
        return witness.pulses().entrySet().stream()
                .filter(said -> !said.getValue().isBorneOutBy(doubted.pulses().get(said.getKey()), doubted.bucket()))
                .map(said -> () -> compare(said.getKey(), witness.bucket(), doubted.bucket()));
    }

    /** Asks until both answer, and gives the refusal if it is so. */
    static Optional<TidewaterException> awaitVerdict(Numbered one, Numbered other) {
        while (true) {
            try {
                ruleOut(one.read(), other);
                return Optional.empty();
            } catch (TidewaterException failure) {
                if (failure.code() != ErrorCode.UNAVAILABLE) {
                    return Optional.of(failure);
                }
                pause(Duration.ofSeconds(1));
            }
        }
    }

    /**
     * Whether a node of {@code known} is seen to beat in {@code doubted}, which is then the bucket in use, or a replica of it. A bucket after
     * the second gets too few beats to watch, so it need only have the same run.
     */
    static boolean seesNodeInBoth(Numbered known, Numbered doubted, Duration patience) {
        Numbered watched = doubted.getsEveryBeat() ? doubted : known;
        Numbered other = doubted.getsEveryBeat() ? known : doubted;
        var before = new HashMap<String, Pulse>();
        for (long look = 0; look <= patience.dividedBy(LOOK_INTERVAL); look++) {
            for (Map.Entry<String, Pulse> read : watched.read().pulses().entrySet()) {
                Pulse pulse = read.getValue();
                boolean beats = pulse.follows(before.put(read.getKey(), pulse)) || !watched.getsEveryBeat();
                if (beats && other.pulseOf(read.getKey()).filter(pulse::isOfRun).isPresent()) {
                    return true;
                }
            }
            pause(LOOK_INTERVAL);
        }
        return false;
    }

    /** Each reading of {@code doubted} follows that of what it should hold, so a sound bucket is never behind. */
    private static void compare(String address, Numbered witness, Numbered doubted) {
        Pulse said = witness.pulseOf(address).orElse(null);
        if (said == null) {
            return;
        }
        Optional<Pulse> held = doubted.pulseOf(address);
        if (said.isBorneOutBy(held.orElse(null), doubted) || witness.showsTheEndOf(said)) {
            return;
        }
        boolean running = false;
        for (int look = 0; look <= PACES_WATCHED * LOOKS_PER_PACE; look++) {
            pause(Duration.ofMillis(said.reach().paceMillis()).dividedBy(LOOKS_PER_PACE));
            Optional<Pulse> later = witness.pulseOf(address).filter(said::isOfRun);
            if (later.isEmpty() || !doubted.pulseOf(address).equals(held)) {
                return;
            }
            if (later.get().beatTakenBy(doubted) > said.beatTakenBy(doubted)) {
                throw copied(address, witness, doubted);
            }
            running |= later.get().status().beat() > said.status().beat();
        }
        // The original is down, and so takes no further beat.
        if (running && said.beatTakenBy(doubted) > 0) {
            throw copied(address, witness, doubted);
        }
    }

    private static TidewaterException copied(String address, Numbered witness, Numbered doubted) {
        return doubted.bucket()
                .unfit(("is a copy, and not the bucket in use: the node at %s is running on %s, and on a bucket"
                                + " of this name that is elsewhere. Check the endpoints: they must lead to"
                                + " all the originals, or to copies of them all")
                        .formatted(address, witness.bucket().url()));
    }

    static void pause(Duration time) {
        try {
            Thread.sleep(time);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "interrupted while testing the store", e);
        }
    }
}
