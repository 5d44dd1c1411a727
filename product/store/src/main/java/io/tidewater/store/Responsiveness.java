package io.tidewater.store;

import io.tidewater.api.time.Scheduler;
import io.tidewater.store.Purpose.Verb;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** How one bucket answers. PUTs and GETs are also followed apart, since a policy or a proxy can refuse just one kind. */
final class Responsiveness {
    final WritePace pace;
    final SilenceGate gate;
    final LargeUploads largeUploads;

    private final Silence all;
    private final Silence puts;
    private final Silence gets;

    Responsiveness(Scheduler scheduler) {
        pace = new WritePace(scheduler);
        gate = new SilenceGate(scheduler);
        largeUploads = new LargeUploads(scheduler, pace);
        all = new Silence(scheduler);
        puts = new Silence(scheduler);
        gets = new Silence(scheduler);
    }

    void begin(Verb verb) {
        concernedBy(verb).forEach(Silence::begin);
    }

    void end(Verb verb, boolean answered) {
        concernedBy(verb).forEach(silence -> silence.end(answered));
    }

    void withdraw(Verb verb) {
        concernedBy(verb).forEach(Silence::withdraw);
    }

    Optional<Duration> writeDelay() {
        return pace.delay().map(usual -> Collections.max(List.of(usual, puts.length())));
    }

    /** How long no request of any kind has succeeded. */
    Duration totalSilence() {
        return all.length();
    }

    Duration longestSilence() {
        return Collections.max(List.of(all.length(), puts.length(), gets.length()));
    }

    private List<Silence> concernedBy(Verb verb) {
        return switch (verb) {
            case PUT -> List.of(all, puts);
            case GET -> List.of(all, gets);
            case LIST, DELETE -> List.of(all);
        };
    }
}
