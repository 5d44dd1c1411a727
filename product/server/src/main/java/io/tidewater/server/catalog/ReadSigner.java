package io.tidewater.server.catalog;

import java.util.Map;
import java.util.Optional;

/** Signs another program's request for one object with the node's keys. */
public interface ReadSigner {
    /**
     * Gives the headers to add, or nothing if {@code url} is not exactly where the store serves {@code location}.
     *
     * @param covered the request's own headers that the signature must cover, with names in lower case
     */
    Optional<Map<String, String>> headersFor(String method, String url, String location, Map<String, String> covered);
}
