package io.tidewater.store.http;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/** One kind of store, with this process's credentials for it. Thread-safe. */
public interface Provider {
    /**
     * Sends nothing to the store.
     *
     * @param endpoint null for the cloud's own
     */
    HttpBucket open(StoreUrl url, @Nullable URI endpoint, ObjectTransport transport);
}
