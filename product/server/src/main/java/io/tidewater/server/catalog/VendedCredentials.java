package io.tidewater.server.catalog;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.TableFolders;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.tables.ClientLogic;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.s3.ReaderKeys;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Iceberg's vended credentials, by which an engine that has a token gets short-lived keys that read one table's folders. */
final class VendedCredentials {
    /** About 15 MB of AWS's session tokens. */
    private static final int MOST_TABLES = 10_000;

    /** Iceberg's {@code StorageCredential}. */
    record Grant(String prefix, Map<String, String> config) {}

    private final ClientLogic client;
    private final ObjectStore store;
    private final @Nullable KeySource source;

    /** A table's readers share its keys, and each gets them with most of their life left. */
    private final AsyncCache<List<String>, ReaderKeys.Keys> byFolders = Caffeine.newBuilder()
            .maximumSize(MOST_TABLES)
            .expireAfterWrite(ReaderKeys.LIFE.dividedBy(4))
            .buildAsync();

    VendedCredentials(ClientLogic client, ObjectStore store, @Nullable KeySource source) {
        this.client = client;
        this.store = store;
        this.source = source;
    }

    /** For a load that asks for keys. The caller has been found to have the right to the version with this key. */
    Optional<Grant> forVersion(Exchange exchange, TableName table, String metadataKey) {
        if (source == null || !Delegation.VENDED_CREDENTIALS.isAskedBy(exchange)) {
            return Optional.empty();
        }
        TableFolders folders = TableFolders.holding(metadataKey).orElseGet(() -> foldersOf(exchange, table));
        return Optional.of(grant(exchange, table, folders, source));
    }

    /** What a reader calls before its keys expire. */
    Answer renew(Exchange exchange) {
        TableName table = LookUps.nameIn(exchange.parameters()).table();
        if (source == null) {
            throw new TidewaterException(
                    ErrorCode.FORBIDDEN, "this node gives out no keys, since it has no reader-role");
        }
        return Answer.json(
                Map.of("storage-credentials", List.of(grant(exchange, table, foldersOf(exchange, table), source))));
    }

    private TableFolders foldersOf(Exchange exchange, TableName table) {
        return TableFolders.of(
                exchange.await(client.tables(exchange).describe(table)).definition());
    }

    private Grant grant(Exchange exchange, TableName table, TableFolders folders, KeySource from) {
        List<String> locations =
                folders.all(store.buckets()).stream().map(store::locationOf).toList();
        int bucket = store.buckets().numberOf(folders.current(store.buckets())).orElseThrow();
        // A copy, since a reader that leaves must not cancel the others' wait.
        ReaderKeys.Keys keys = exchange.await(byFolders
                .get(
                        locations,
                        (_, _) -> Futures.supplyAsync(
                                () -> from.toRead(bucket, table.toString(), locations), Thread::startVirtualThread))
                .copy());
        exchange.addHeader("Cache-Control", "no-store");
        // Iceberg's Java library renews only a table's one credential, so that must cover all its buckets.
        return new Grant(
                locations.size() == 1 ? locations.getFirst() : "s3://",
                new TreeMap<>(Map.of(
                        "s3.access-key-id", keys.id(),
                        "s3.secret-access-key", keys.secret(),
                        "s3.session-token", keys.token(),
                        "s3.session-token-expires-at-ms",
                                Long.toString(keys.expiry().toEpochMilli()),
                        "client.refresh-credentials-endpoint",
                                "v1/namespaces/" + table.namespace() + "/tables/" + table.name() + "/credentials")));
    }
}
