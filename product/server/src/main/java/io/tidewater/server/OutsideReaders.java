package io.tidewater.server;

import io.tidewater.server.catalog.KeySource;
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
        @Nullable ReadSigner signer,
        @Nullable KeySource keys) {
    static final OutsideReaders NONE = new OutsideReaders(_ -> Map.of(), FileUrls.NONE, null, null);

    /** Throws if the settings ask for what the store cannot give. It writes nothing. */
    static OutsideReaders of(CloudStore store, ServerSettings settings) {
        KeySource keys = settings.find(Options.READER_ROLE)
                .map(store::readerKeys)
                .<KeySource>map(sources ->
                        (bucket, purpose, folders) -> sources.apply(bucket).toRead(purpose, folders))
                .orElse(null);
        if (!settings.get(Options.SIGNED_URLS)) {
            return new OutsideReaders(store::readerSettings, FileUrls.NONE, null, keys);
        }
        // Where the key must be fetched, it is then there for the first scan.
        var _ = store.signsUrls();
        return new OutsideReaders(
                store::readerSettings,
                new FileUrls(store::signsUrls, store::urlToRead, settings.get(Options.URL_LIFE)),
                store.isOnS3() ? store::headersToRead : null,
                keys);
    }
}
