package io.tidewater.client.stream;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** What an exception wraps. */
final class Causes {
    /** A chain of causes may be a loop. */
    private static final int MOST = 100;

    private Causes() {}

    /** Those of that class among the exception, its causes, and what any of them suppressed. */
    static <T> Stream<T> of(Throwable thrown, Class<T> kind) {
        var found = new ArrayList<>(List.of(thrown));
        for (int i = 0; i < Math.min(found.size(), MOST); i++) {
            Stream.ofNullable(found.get(i).getCause()).forEach(found::add);
            Collections.addAll(found, found.get(i).getSuppressed());
        }
        return found.stream().filter(kind::isInstance).map(kind::cast);
    }
}
