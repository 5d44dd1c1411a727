package io.tidewater.store;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * What one process knows of a cluster's buckets, numbered from 0: those that the cluster began with, and any that were
 * added since. The cluster's own objects say which those are, so they are told to this as they are read. Thread-safe.
 */
public final class Buckets {
    private final int first;
    private final List<String> added = new CopyOnWriteArrayList<>();
    private volatile Striping striping;
    private volatile int inUse;
    private volatile @Nullable String clusterId;

    public Buckets(int first, Striping striping) {
        this.first = first;
        this.striping = striping;
        this.inUse = first;
    }

    /** The id that every bucket of this cluster holds, as a copy of them does. A store in memory has none. */
    public Optional<String> clusterId() {
        return Optional.ofNullable(clusterId);
    }

    public void identify(String id) {
        clusterId = id;
    }

    /** How many the cluster began with. */
    public int first() {
        return first;
    }

    public int known() {
        return first + added.size();
    }

    /** How many take new files. */
    public int inUse() {
        return inUse;
    }

    /** The {@code s3://BUCKET/PREFIX/} of each added bucket. */
    public List<String> added() {
        return List.copyOf(added);
    }

    /** Does nothing unless this is the next number, so that two who read of one bucket may both tell. */
    public synchronized void add(int number, String url) {
        if (number == known()) {
            added.add(url);
        }
    }

    public synchronized void use(int count) {
        inUse = Math.max(inUse, count);
    }

    public void stripeBy(Striping other) {
        striping = other;
    }

    public Striping striping() {
        return striping;
    }

    /** Nothing if the key is in a bucket that this process has not heard of yet. */
    public Optional<Integer> numberOf(String key) {
        int number = striping.stripeOf(key, first);
        return number < known() ? Optional.of(number) : Optional.empty();
    }

    /** The keys of each bucket apart. */
    public Collection<List<String>> group(List<String> keys) {
        return keys.stream()
                .collect(groupingBy(key -> striping.stripeOf(key, first), TreeMap::new, toList()))
                .values();
    }
}
