package io.tidewater.server.tables;

import io.tidewater.api.error.TidewaterException;
import io.tidewater.store.MissingObjectException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;

/** A version may expire while a node stands still. So a missing object is lost only if a later look-up still leads to it. */
public final class Expiry {
    private Expiry() {}

    /**
     * Starts again whenever an object is missed for the first time.
     *
     * @param lookUpAndRead is given the keys that were missing before it began, and so are lost if it needs them
     */
    public static <T> T outlast(Function<Set<String>, T> lookUpAndRead) {
        var missed = new HashSet<String>();
        while (true) {
            try {
                return lookUpAndRead.apply(Set.copyOf(missed));
            } catch (TidewaterException e) {
                if (!MissingObjectException.keyBehind(e).map(missed::add).orElse(false)) {
                    throw e;
                }
            }
        }
    }
}
