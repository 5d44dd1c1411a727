package io.tidewater.server.tables;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.core.connection.PostDates;
import io.tidewater.core.connection.Poster;
import io.tidewater.core.format.Keys;
import io.tidewater.core.memory.DecodingMemory;
import io.tidewater.core.memory.MemoryPool;
import io.tidewater.formats.Compression;
import io.tidewater.formats.WholeInput;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.server.access.Role;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.Handler;
import io.tidewater.store.ObjectStore;
import io.tidewater.store.StoreTime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The route that takes rows in one plain request, with no stream. */
public final class RowsApi {
    /** Bounds the definitions that are kept to some tens of megabytes. */
    private static final int MOST_KEPT_FIELDS = 200_000;

    /** A repeat gets the same answer as the first request. */
    record Posted(long rows, @Nullable List<String> notes) {}

    private final ClientLogic client;
    private final Executor bulk;
    private final DecodingMemory memory;
    private final Map<TableName, TableDefinition> recent;
    private final PostDates dates;
    private final Poster poster;

    /** {@code bulk} decodes bodies, in up to half of the memory that passes decode in. */
    public RowsApi(ClientLogic client, Executor bulk, MemoryPool decoding, ObjectStore store) {
        this.client = client;
        this.bulk = bulk;
        this.memory = new DecodingMemory(decoding, decoding.mostBytes() / 2);
        this.recent = Caffeine.newBuilder()
                .expireAfterWrite(Duration.ofMinutes(1))
                .maximumWeight(MOST_KEPT_FIELDS)
                .<TableName, TableDefinition>weigher((_, table) -> (int) Math.min(
                        Integer.MAX_VALUE,
                        table.schemas().size() * table.schema().allFields().count()))
                .executor(Runnable::run)
                .build()
                .asMap();
        this.dates = new PostDates(client.scheduler(), () -> latestTimeOf(store));
        this.poster = new Poster(client.drawId(), recent, dates);
    }

    /** The port dates each request by these, before it reads the body. */
    public PostDates dates() {
        return dates;
    }

    private static Optional<Long> latestTimeOf(ObjectStore store) {
        return IntStream.range(0, store.buckets().known())
                .mapToObj(bucket -> store.storeTime(Keys.heartbeatsIn(bucket)))
                .flatMap(Optional::stream)
                .map(StoreTime::latestMillis)
                .max(Long::compare);
    }

    public Endpoint endpoint() {
        return Endpoint.of("POST", "/v1/tables/{table}/rows", Handler.waiting(this::post))
                .takingGzip();
    }

    private Answer post(Exchange exchange) {
        TableName table = exchange.parameters().table();
        // Before the body meets a definition that another sender looked up.
        exchange.grant().require(Role.WRITE, table.namespace());
        String key = keyOf(exchange);
        // Only this node can repeat a post that has no key, so the time that it took to get here does not count.
        PostDates.Moment arrival = key == null ? dates.now() : exchange.arrival();
        var notes = new ConcurrentSkipListSet<String>();
        PostedFormat how = PostedFormat.of(exchange, notes::add);
        byte[] bytes = bodyOf(exchange);
        WholeInput input = exchange.await(CompletableFuture.supplyAsync(
                () -> new WholeInput(how.format(), bytes, how.csv(), how.reading()), bulk));
        // Counted as if it had come plain, so that a busy node refuses it before the work of decoding.
        exchange.countBytes(input.plainBytes() - bytes.length);
        Caller caller = client.caller(exchange);
        var body = new PostedBody(exchange, input, memory, bulk);
        if (body.needsLatestRules()) {
            recent.remove(table);
        }
        try {
            long rows = exchange.await(poster.post(caller, table, key, arrival, body));
            return Answer.json(new Posted(rows, notes.isEmpty() ? null : List.copyOf(notes)));
        } catch (TidewaterException refusal) {
            throw how.explain(refusal, bytes);
        }
    }

    private static @Nullable String keyOf(Exchange exchange) {
        List<String> keys = exchange.headers("idempotency-key");
        if (keys.size() > 1) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "send only one Idempotency-Key");
        }
        return keys.isEmpty() ? null : keys.getFirst();
    }

    private static byte[] bodyOf(Exchange exchange) {
        byte[] bytes = exchange.takeBody();
        if (bytes.length == 0) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "the body is empty: send rows as JSON, CSV or Arrow");
        }
        String encoding = exchange.header("content-encoding");
        if (encoding != null && !encoding.equalsIgnoreCase("identity") && !Compression.isCompressed(bytes)) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "the Content-Encoding is gzip, but the body is not gzipped");
        }
        return bytes;
    }
}
