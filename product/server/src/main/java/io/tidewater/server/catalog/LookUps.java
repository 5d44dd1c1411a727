package io.tidewater.server.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.tidewater.api.checkpoint.PinnedName;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.Wire;
import io.tidewater.core.memory.Budget;
import io.tidewater.lake.IcebergLake;
import io.tidewater.lake.history.ReaderLibrary;
import io.tidewater.lake.history.WholeHistory;
import io.tidewater.server.calls.ReplyMemory;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.Parameters;
import io.tidewater.server.http.ResponseStream;
import io.tidewater.server.tables.ClientLogic;
import io.tidewater.server.tables.Expiry;
import io.tidewater.server.tables.MetadataFiles;
import io.tidewater.server.tables.PinnedVersions;
import io.tidewater.server.tables.PinnedVersions.Name;
import io.tidewater.store.ObjectStore;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Finds the version of a base table that a name in the catalog stands for. */
final class LookUps {
    private static final String HISTORY = "X-Tidewater-History";
    private static final int LARGEST_WHOLE_ANSWER = 256 << 10;

    /** What a metadata file takes while it is parsed and written again, for each of its bytes. */
    private static final int PARSED_GROWTH = 16;

    /** How long a load waits for a version that its reader reads rightly. */
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private static final Executor IN_A_MOMENT =
            CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS, Runnable::run);

    private final MetadataFiles files = new MetadataFiles();
    private final ClientLogic client;
    private final IcebergLake lake;
    private final ObjectStore store;
    private final RemoteSigning signing;
    private final VendedCredentials vending;
    private final PinnedVersions pinned;
    private final IntFunction<Map<String, String>> configByBucket;

    LookUps(
            ClientLogic client,
            IcebergLake lake,
            ObjectStore store,
            RemoteSigning signing,
            VendedCredentials vending,
            IntFunction<Map<String, String>> configByBucket) {
        this.configByBucket = configByBucket;
        this.signing = signing;
        this.vending = vending;
        this.client = client;
        this.lake = lake;
        this.store = store;
        this.pinned = new PinnedVersions(client, store, lake);
    }

    /** With {@code fresh}, checkpoints first, so that the version holds every row acknowledged before the request. */
    Answer load(Exchange exchange, boolean fresh) {
        return Expiry.outlast(lost -> load(exchange, fresh, lost));
    }

    private Answer load(Exchange exchange, boolean fresh, Set<String> lost) {
        Name name = nameIn(exchange.parameters());
        if (name.pin() != null) {
            var version = pinned.fetch(exchange, name.table(), name.pin());
            if (misleads(exchange, version.definition(), version.base())) {
                throw withheld(name.table(), "Checkpoint again, and use the new receipt");
            }
            return loaded(exchange, version.base().metadataKey(), version::metadataJson, lost);
        }
        Receipt receipt = fresh ? exchange.await(client.checkpoints(exchange).checkpoint(name.table())) : null;
        if (receipt == null || receipt.metadataLocation().startsWith(Receipt.WITHHELD)) {
            receipt = lookUpLegible(exchange, name.table());
        }
        String key = PinnedName.metadataKey(receipt);
        return loaded(exchange, key, () -> exchange.await(files.share(key, () -> lake.metadataJson(key))), lost);
    }

    private Receipt lookUpLegible(Exchange exchange, TableName name) {
        long began = System.nanoTime();
        while (true) {
            Reply.Table table = exchange.await(client.tables(exchange).lookUp(name));
            if (!misleads(exchange, table.definition(), table.base())) {
                return table.receipt();
            }
            if (System.nanoTime() - began > PATIENCE.toNanos()) {
                throw withheld(name, "Try again later");
            }
            exchange.await(CompletableFuture.supplyAsync(() -> true, IN_A_MOMENT));
        }
    }

    private boolean misleads(Exchange exchange, TableDefinition table, BaseTable base) {
        return exchange.await(lake.misleads(libraryOf(exchange) == ReaderLibrary.JAVA, table, base));
    }

    private static ReaderLibrary libraryOf(Exchange exchange) {
        if (Objects.requireNonNullElse(exchange.header("x-client-version"), "").startsWith("Apache Iceberg ")) {
            return ReaderLibrary.JAVA;
        }
        return Objects.requireNonNullElse(exchange.header("user-agent"), "").startsWith("PyIceberg/")
                ? ReaderLibrary.PYICEBERG
                : ReaderLibrary.OTHER;
    }

    private static TidewaterException withheld(TableName table, String remedy) {
        return new TidewaterException(
                ErrorCode.UNAVAILABLE,
                "this reader could get wrong rows from older files of " + table + ", which are being written again. "
                        + remedy + ", or read with Tidewater's client");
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

    private Answer loaded(Exchange exchange, String key, Supplier<byte[]> metadata, Set<String> lost) {
        boolean onlyCurrent = switch (exchange.parameters().text("snapshots").orElse("all")) {
            case "all" -> false;
            case "refs" -> true;
            default -> throw new TidewaterException(ErrorCode.BAD_REQUEST, "snapshots must be all or refs");
        };
        long mostBytes = switch (Objects.requireNonNullElse(exchange.header(HISTORY), "recent")) {
            case "recent" -> WholeHistory.USUAL_BYTES;
            case "whole" -> Long.MAX_VALUE;
            default -> throw new TidewaterException(ErrorCode.BAD_REQUEST, HISTORY + " must be recent or whole");
        };
        String location = store.locationOf(key);
        ObjectNode config = JsonNodeFactory.instance.objectNode();
        configByBucket.apply(store.buckets().numberOf(key).orElseThrow()).forEach(config::put);
        TableName table = nameIn(exchange.parameters()).table();
        // Some readers look for keys among the settings, and others in a list of their own.
        Optional<VendedCredentials.Grant> grant = vending.forVersion(exchange, table, key);
        grant.map(VendedCredentials.Grant::config)
                .orElseGet(() -> new TreeMap<>(signing.configFor(exchange, table)))
                .forEach(config::put);
        String keys = grant.map(one -> ",\"storage-credentials\":" + Wire.JSON.valueToTree(List.of(one)))
                .orElse("");
        ReaderLibrary reader = libraryOf(exchange);
        // A version never changes, and nor does the history that it is served with.
        String tag = "\""
                + UUID.nameUUIDFromBytes((location + onlyCurrent + mostBytes + reader + config).getBytes(UTF_8)) + "\"";
        if (Objects.requireNonNullElse(exchange.header("if-none-match"), "").contains(tag)) {
            exchange.addHeader("ETag", tag);
            return new Answer(304, Answer.JSON, new byte[0]);
        }
        byte[] stored = metadata.get();
        String head = "{\"metadata-location\":" + TextNode.valueOf(location) + ",\"config\":" + config + keys
                + ",\"metadata\":";
        var parts = new ArrayList<>(List.of(head.getBytes(UTF_8)));
        boolean small = stored.length <= MetadataFiles.SMALL_BYTES;
        Budget.Share sending =
                ReplyMemory.take(exchange, nameIn(exchange.parameters()).table(), small ? 0 : stored.length);
        try {
            parts.addAll(exchange.await(MetadataFiles.inTurn(
                    key,
                    small ? 0 : (long) PARSED_GROWTH * stored.length,
                    () -> lake.withHistory(key, stored, onlyCurrent, reader, lost, mostBytes))));
            parts.add(new byte[] {'}'});
            exchange.addHeader("ETag", tag);
            return answerOf(exchange, parts);
        } finally {
            sending.release();
        }
    }

    /** A long history goes out as the reader takes it, so that many readers of it cost little memory. */
    private static Answer answerOf(Exchange exchange, List<byte[]> parts) {
        if (parts.stream().mapToLong(part -> part.length).sum() <= LARGEST_WHOLE_ANSWER) {
            var whole = new ByteArrayOutputStream();
            parts.forEach(whole::writeBytes);
            return new Answer(200, Answer.JSON, whole.toByteArray());
        }
        ResponseStream out = exchange.stream(Answer.JSON);
        for (byte[] part : parts) {
            for (int at = 0; at < part.length; at += LARGEST_WHOLE_ANSWER) {
                out.write(part, at, Math.min(LARGEST_WHOLE_ANSWER, part.length - at));
                while (!out.sendForAMoment()) {
                    exchange.checkConnected();
                }
            }
        }
        return out.end();
    }

    /** Engines probe for names such as {@code web.clicks.snapshots}, and go on only after "no such table". */
    static Name nameIn(Parameters path) {
        try {
            return Name.parse(path.path("namespace") + "." + path.path("table"));
        } catch (TidewaterException e) {
            throw new TidewaterException(ErrorCode.NO_SUCH_TABLE, String.valueOf(e.getMessage()));
        }
    }
}
