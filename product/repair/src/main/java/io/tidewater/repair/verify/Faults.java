package io.tidewater.repair.verify;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Gathers faults from checks that run side by side, so that one damaged object hides no other. Thread-safe. */
final class Faults {
    /** A set, because several checks may meet the same damage. */
    private final Set<String> found = new ConcurrentSkipListSet<>();

    private volatile boolean mayHideReferences;

    @SuppressWarnings("AnnotateFormatMethod") // The annotation would be this module's only use of another jar.
    void add(String format, @Nullable Object... values) {
        note(format.formatted(values), true);
    }

    /** @param hiding whether it may keep the check from finding objects that are in use */
    void note(String fault, boolean hiding) {
        found.add(fault);
        if (hiding) {
            mayHideReferences = true;
        }
    }

    boolean mayHideReferences() {
        return mayHideReferences;
    }

    List<String> list() {
        return List.copyOf(found);
    }

    /** What the reader gives, or nothing if it meets damage. A store that does not answer ends the audit. */
    <T> Optional<T> read(Object subject, Supplier<T> reader) {
        try {
            return Optional.of(reader.get());
        } catch (RuntimeException e) {
            TidewaterException failure = TidewaterException.from(e);
            if (failure.code() == ErrorCode.CORRUPT) {
                add("%s", failure.getMessage());
            } else if (failure.code() == ErrorCode.INTERNAL || failure.code() == ErrorCode.BAD_REQUEST) {
                // Its checksum held, yet it makes no sense to the code that reads it.
                add("%s cannot be read: %s", subject, failure.getMessage());
            } else {
                throw failure;
            }
            return Optional.empty();
        }
    }

    /** Checks every item, so many at once, each on a virtual thread that may block. */
    <T> void checkEach(Collection<T> items, int atOnce, Consumer<T> check) {
        items.stream()
                .gather(Gatherers.mapConcurrent(
                        atOnce,
                        item -> read(item, () -> {
                            check.accept(item);
                            return item;
                        })))
                .forEach(_ -> {});
    }
}
