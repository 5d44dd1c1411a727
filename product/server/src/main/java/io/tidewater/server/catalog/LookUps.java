package io.tidewater.server.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.util.RawValue;
import io.tidewater.api.checkpoint.PinnedName;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.lake.IcebergLake;
import io.tidewater.lake.iceberg.Metadata;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.Parameters;
import io.tidewater.server.tables.ClientLogic;
import io.tidewater.server.tables.PinnedVersions;
import io.tidewater.server.tables.PinnedVersions.Name;
import io.tidewater.store.MissingObjectException;
import io.tidewater.store.ObjectStore;
import java.util.Map;
import java.util.Optional;

/** Finds the version of a base table that a name in the catalog stands for. */
final class LookUps {
    private final ClientLogic client;
    private final IcebergLake lake;
    private final ObjectStore store;
    private final PinnedVersions pinned;

    LookUps(ClientLogic client, IcebergLake lake, ObjectStore store) {
        this.client = client;
        this.lake = lake;
        this.store = store;
        this.pinned = new PinnedVersions(client, store);
    }

    /** With {@code fresh}, checkpoints first, so that the version holds every row acknowledged before the request. */
    Answer load(Exchange exchange, boolean fresh) {
        Name name = nameIn(exchange.parameters());
        if (name.pin() != null) {
            var version = pinned.fetch(exchange, name.table(), name.pin());
            return loaded(exchange, version.base().metadataKey(), version.metadataJson());
        }
        Optional<String> missing = Optional.empty();
        while (true) {
            Receipt receipt = fresh
                    ? exchange.await(client.checkpoints(exchange).checkpoint(name.table()))
                    : exchange.await(client.tables(exchange).describe(name.table()))
                            .receipt();
            String key = PinnedName.metadataKey(receipt);
            try {
                return loaded(exchange, key, exchange.await(lake.metadataWithHistory(key)));
            } catch (TidewaterException e) {
                // A version may expire while a node stands still. It is lost only if the table still names it.
                Optional<String> missed = MissingObjectException.keyBehind(e);
                if (missed.isEmpty() || missed.equals(missing)) {
                    throw e;
                }
                missing = missed;
            }
        }
    }

    Answer exists(Exchange exchange) {
        Name name = nameIn(exchange.parameters());
        if (name.pin() != null) {
            pinned.fetch(exchange, name.table(), name.pin());
        } else {
            exchange.await(client.tables(exchange).describe(name.table()));
        }
        return Answer.NO_CONTENT;
    }

    private Answer loaded(Exchange exchange, String key, byte[] stored) {
        byte[] metadata = switch (exchange.parameters().text("snapshots").orElse("all")) {
            case "all" -> stored;
            case "refs" -> Metadata.parse(key, stored).withOnlyCurrentSnapshot().toJson();
            default -> throw new TidewaterException(ErrorCode.BAD_REQUEST, "snapshots must be all or refs");
        };
        return Answer.json(Map.of(
                "metadata-location", store.locationOf(key),
                "metadata", new RawValue(new String(metadata, UTF_8)),
                "config", Map.of()));
    }

    /** Engines probe for names such as {@code web.clicks.snapshots}, and go on only after "no such table". */
    private static Name nameIn(Parameters path) {
        try {
            return Name.parse(path.path("namespace") + "." + path.path("table"));
        } catch (TidewaterException e) {
            throw new TidewaterException(ErrorCode.NO_SUCH_TABLE, String.valueOf(e.getMessage()));
        }
    }
}
