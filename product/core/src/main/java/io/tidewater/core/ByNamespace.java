package io.tidewater.core;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A measurement for each namespace, up to a number that a metrics page can bear. The rest share one. Thread-safe. */
public final class ByNamespace<T> {
    public static final int MOST = 100;

    /** No namespace can have this name. */
    public static final String OTHERS = "(other)";

    private final Map<String, T> known = new ConcurrentHashMap<>();
    private final Function<String, T> make;
    private volatile @Nullable T others;

    /** @param make is given a namespace or {@link #OTHERS}, once for each */
    public ByNamespace(Function<String, T> make) {
        this.make = make;
    }

    public T of(String namespace) {
        T own = known.get(namespace);
        if (own != null) {
            return own;
        }
        T shared = others;
        return shared != null ? shared : admit(namespace);
    }

    public void forEach(BiConsumer<String, T> visit) {
        known.forEach(visit);
    }

    private synchronized T admit(String namespace) {
        if (known.size() < MOST || known.containsKey(namespace)) {
            return known.computeIfAbsent(namespace, make);
        }
        T shared = known.computeIfAbsent(OTHERS, make);
        others = shared;
        return shared;
    }
}
