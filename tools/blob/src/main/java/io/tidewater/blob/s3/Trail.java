package io.tidewater.blob.s3;

import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Shows whether a write may have come after a listing or a deletion. So those are logged before, and a write after. */
final class Trail {
    private static final Logger LOG = LoggerFactory.getLogger(Trail.class);

    private Trail() {}

    static void listing(String prefix) {
        LOG.debug("listing {}", prefix);
    }

    static void deleting(List<String> keys) {
        keys.forEach(key -> LOG.debug("deleting {}", key));
    }

    static void stored(String key) {
        LOG.debug("stored {}", key);
    }
}
