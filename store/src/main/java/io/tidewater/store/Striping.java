package io.tidewater.store;

/** Which keys a {@link StripedBucket} keeps together. Whoever names the keys decides, and every node must agree. */
public interface Striping {
    /** The key lives in the stripe that this number leaves as its remainder. */
    int groupOf(String key);

    /** Whether keys of several groups can start with the prefix. */
    boolean spansGroups(String prefix);

    /** A key of the group that is used only to learn whether its bucket works. */
    String probeKeyIn(int group);

    default int stripeOf(String key, int stripes) {
        return groupOf(key) % stripes;
    }
}
