package io.tidewater.core.shard.calls;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.port.TableChange;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.publish.Publisher;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.core.shard.state.Views;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Gives tables that have opted in the columns that writers bring. Those that wait together share one schema. */
public final class ColumnGainer {
    /** A table gains a schema this often, after a first few at once. */
    private static final Duration INTERVAL = Duration.ofSeconds(10);

    private static final int AT_ONCE = 10;

    /** One table's. A new owner starts afresh, since the limits on schemas and columns are what bound the total. */
    private static final class Line {
        final List<Schema> brought = new ArrayList<>();
        long paidUntilNanos;

        @Nullable
        CompletableFuture<Void> next;

        Line(long nowNanos) {
            paidUntilNanos = nowNanos;
        }
    }

    private final ShardContext context;
    private final Lookup lookup;
    private final Views views;
    private final Publisher publisher;
    private final Map<Tablet, Line> lines = new LinkedHashMap<>();

    public ColumnGainer(ShardContext context, Lookup lookup, Views views, Publisher publisher) {
        this.context = context;
        this.lookup = lookup;
        this.views = views;
        this.publisher = publisher;
        context.log()
                .onClose(() -> List.copyOf(lines.values())
                        .forEach(line -> end(line, context.log().moved())));
    }

    public CompletableFuture<Reply> bring(Call.BringColumns call) {
        return lookup.confirmed(new TabletRef(call.table(), call.tableId(), 0)).thenCompose(home -> {
            TableDefinition table = home.definition();
            TableDefinition known = table.upTo(call.schemaId());
            boolean lacksSome = !table.history().with(call.columns()).equals(table.schema());
            if (!table.rules().gainsColumns() || table.rules().restoring() != null) {
                return Futures.completed(new Reply.Table(known, home.home().base(), views.receipt(home)));
            }
            table.history().movedName(call.schemaId()).ifPresent(name -> {
                throw new TidewaterException(
                        ErrorCode.SCHEMA_CONFLICT,
                        "the name " + Lexer.show(name) + " has passed to another column of " + table.name()
                                + " since this writer was opened, so it cannot take new columns: open it again");
            });
            if (!lacksSome) {
                return Futures.completed(views.table(home));
            }
            var _ = gained(table, List.of(call.columns()));
            return turnOf(home, call.columns()).thenCompose(_ -> bring(call));
        });
    }

    /** The next schema, or the reason why writers may not make it. */
    private Schema gained(TableDefinition table, List<Schema> brought) {
        Schema next = table.schema();
        for (Schema columns : brought) {
            next = table.withSchema(next).history().with(columns);
        }
        if (next.allFields().count() > Limits.MAX_GAINED_COLUMNS
                || table.schemas().size() >= Limits.MAX_GAINED_SCHEMAS) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "writers may take " + table.name() + " only up to " + Limits.MAX_GAINED_COLUMNS + " columns and "
                            + Limits.MAX_GAINED_SCHEMAS
                            + " schemas. If the rows' keys are data, put them in a map column. Otherwise add the columns by hand");
        }
        for (String name : table.partitionFields().values()) {
            if (next.names().contains(name) && !table.schema().names().contains(name)) {
                throw new TidewaterException(
                        ErrorCode.BAD_ROWS,
                        "a column cannot be called " + name + ", which is the name of a partition field");
            }
        }
        TableCalls.requireRoom(context.state(), table.name(), table.schemas());
        return next.validate();
    }

    private CompletableFuture<Void> turnOf(Tablet home, Schema columns) {
        long now = context.env().loop().nanoTime();
        Line line = lines.computeIfAbsent(home, _ -> new Line(now));
        if (!line.brought.contains(columns) && line.brought.size() < Limits.MAX_GAINED_COLUMNS) {
            line.brought.add(columns);
        }
        if (line.next == null) {
            line.next = Futures.pending();
            line.paidUntilNanos = Math.max(line.paidUntilNanos, now) + INTERVAL.toNanos();
            long wait = line.paidUntilNanos - now - AT_ONCE * INTERVAL.toNanos();
            context.chores()
                    .after(
                            Duration.ofNanos(Math.max(0, wait)),
                            () -> Futures.done()
                                    .thenCompose(_ -> publish(home, line))
                                    .whenComplete((_, failure) -> end(line, failure)));
        }
        return line.next;
    }

    private CompletableFuture<Void> publish(Tablet home, Line line) {
        TableDefinition table = home.definition();
        Schema next = table.schema();
        for (Schema columns : line.brought) {
            try {
                next = gained(table, List.of(next, columns));
            } catch (TidewaterException _) {
                // That writer finds out why when it looks again.

            }
        }
        line.brought.clear();
        if (next.equals(table.schema()) || !table.rules().gainsColumns()) {
            return Futures.done();
        }
        var alter = new TableChange.Alter(table, table.withSchema(next));
        return publisher
                .publish(home, alter, List.of())
                // The parent version may be gone because the table or the shard is, which is no damage.
                .exceptionallyCompose(
                        failure -> lookup.confirmed(home.ref()).thenCompose(_ -> Futures.failed(failure)));
    }

    private static void end(Line line, @Nullable Throwable failure) {
        CompletableFuture<Void> ended = line.next;
        line.next = null;
        if (ended != null && failure != null) {
            ended.completeExceptionally(failure);
        } else if (ended != null) {
            ended.complete(null);
        }
    }
}
