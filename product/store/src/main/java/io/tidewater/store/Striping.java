package io.tidewater.store;

/** Which keys a {@link StripedBucket} keeps together. Whoever names the keys decides, and every node must agree. */
public interface Striping {
    /** With a group's number after it, the store's own key for learning whether that group's bucket works. */
    String PROBES = "probes/";

    /** The key lives in the stripe that this number leaves as its remainder. */
    int groupOf(String key);

    /** Whether keys of several groups can start with the prefix. */
    boolean spansGroups(String prefix);

    default int stripeOf(String key, int stripes) {
        return groupOf(key) % stripes;
    }
}
