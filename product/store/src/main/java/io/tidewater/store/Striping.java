package io.tidewater.store;

import java.util.HexFormat;

/** Which keys a {@link StripedBucket} keeps together. Whoever names the keys decides, and every node must agree. */
public interface Striping {
    /** With a bucket's number after it, the store's own key for learning whether that bucket works. */
    String PROBES = "probes/";

    Striping NONE = new Striping() {
        @Override
        public int stripeOf(String key, int first) {
            return 0;
        }

        @Override
        public boolean spansGroups(String prefix) {
            return false;
        }
    };

    /** A node's own key for that, since some stores take only one write a second to a key. */
    static String probeOf(int bucket, String nodeAddress) {
        return PROBES + bucket + "-" + HexFormat.of().toHexDigits(nodeAddress.hashCode());
    }

    /** The number of the key's bucket, in a cluster that began with {@code first} of them. */
    int stripeOf(String key, int first);

    /** Whether keys of several buckets can start with the prefix. */
    boolean spansGroups(String prefix);
}
