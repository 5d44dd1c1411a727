package io.tidewater.server;

import io.tidewater.server.catalog.ReadSigner;
import io.tidewater.server.files.FileUrls;
import io.tidewater.server.settings.Options;
import io.tidewater.server.settings.ServerSettings;
import io.tidewater.store.cloud.CloudStore;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a node gives to the programs that read tables' files straight from the store.
 *
 * @param settings Iceberg's properties for finding the bucket with a given number
 */
record OutsideReaders(
        IntFunction<Map<String, String>> settings,
        FileUrls urls,
        @Nullable ReadSigner signer) {
    static final OutsideReaders NONE = new OutsideReaders(_ -> Map.of(), FileUrls.NONE, null);

    static OutsideReaders of(CloudStore store, ServerSettings settings) {
        if (!settings.get(Options.SIGNED_URLS)) {
            return new OutsideReaders(store::readerSettings, FileUrls.NONE, null);
        }
        // Where the key must be fetched, it is then there for the first scan.
        var _ = store.signsUrls();
        return new OutsideReaders(
                store::readerSettings,
                new FileUrls(store::signsUrls, store::urlToRead, settings.get(Options.URL_LIFE)),
                store.isOnS3() ? store::headersToRead : null);
    }
}
