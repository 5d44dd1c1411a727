package io.tidewater.server.tables;

import static io.tidewater.server.http.Handler.waiting;
import static java.util.Objects.requireNonNullElse;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.client.table.Tables;
import io.tidewater.protocol.routing.Caller;
import io.tidewater.server.calls.CallRules;
import io.tidewater.server.calls.LargeReplies;
import io.tidewater.server.calls.StrictReader;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.Parameters;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The routes that create, find, change and drop tables. */
public final class TablesApi {
    private static final long DEFAULT_PAGE = 1000;

    /** Has {@code columns} as the CLI takes them, an Iceberg {@code schema}, or a table to be {@code like}. */
    record NewTable(
            TableName table,
            @Nullable String columns,
            @Nullable Schema schema,
            @Nullable TableName like,
            @Nullable Integer tablets,
            @Nullable List<String> partitionBy,
            @Nullable List<String> key,
            @Nullable String versionColumn,
            @Nullable String keep,
            boolean ifNotExists) {}

    /** Has one field that names a change, with the {@code type} or the new name if that needs one. */
    record Change(
            @Nullable String addColumn,
            @Nullable String widenColumn,
            @Nullable String renameColumn,
            @Nullable String dropColumn,
            @Nullable String allowNull,
            Retention.@Nullable ByName setRetention,
            boolean clearRetention,
            @Nullable Boolean allowReplace,
            @Nullable Boolean gainColumns,
            @Nullable Long keepDeletesMillis,
            @Nullable Boolean publishEveryMerge,
            boolean publishLikeNamespace,
            @Nullable List<String> sortBy,
            @Nullable List<String> partitionBy,
            @Nullable String type,
            @Nullable String to,
            boolean dryRun) {
        /** Those that are no new schema from the client. */
        List<DefinitionChange> ofDefinition() {
            var changes = new ArrayList<DefinitionChange>();
            if (renameColumn != null) {
                changes.add(new DefinitionChange.RenameColumn(renameColumn, needed("to", to)));
            }
            if (setRetention != null) {
                changes.add(new DefinitionChange.SetRetention(setRetention));
            }
            if (clearRetention) {
                changes.add(new DefinitionChange.SetRetention(null));
            }
            if (dropColumn != null) {
                changes.add(new DefinitionChange.DropColumn(dropColumn));
            }
            if (allowNull != null) {
                changes.add(new DefinitionChange.AllowNull(allowNull));
            }
            if (allowReplace != null) {
                changes.add(new DefinitionChange.AllowReplace(allowReplace));
            }

            if (partitionBy != null) {
                changes.add(new DefinitionChange.PartitionBy(partitionBy));
            }
            if (sortBy != null) {
                changes.add(new DefinitionChange.SortBy(sortBy));
            }
            if (gainColumns != null) {
                changes.add(new DefinitionChange.GainColumns(gainColumns));
            }
            if (keepDeletesMillis != null) {
                changes.add(new DefinitionChange.KeepDeletes(keepDeletesMillis));
            }
            if (publishEveryMerge != null) {
                changes.add(new DefinitionChange.PublishEveryMerge(publishEveryMerge));
            }
            if (publishLikeNamespace) {
                changes.add(new DefinitionChange.PublishEveryMerge(null));
            }
            return changes;
        }
    }

    /** {@code next} is the {@code after} of the following page, and is absent from the last. */
    record Page(List<TableName> tables, @Nullable TableName next) {}

    private final ClientLogic client;

    public TablesApi(ClientLogic client) {
        this.client = client;
    }

    public List<Endpoint> endpoints() {
        return List.of(
                Endpoint.of("POST", "/v1/tables", waiting(this::create)),
                Endpoint.of("GET", "/v1/tables", LargeReplies.reading(this::list)),
                Endpoint.of("GET", "/v1/tables/{table}", this::describe),
                Endpoint.of("PATCH", "/v1/tables/{table}", waiting(this::alter)),
                Endpoint.of("DELETE", "/v1/tables/{table}", waiting(this::drop)),
                Endpoint.of("GET", "/v1/tables/{table}/stats", waiting(this::stats)),
                Endpoint.of("GET", "/v1/top", waiting(this::top)).evenWhenBusy(),
                Endpoint.of("GET", "/v1/tables/{table}/manifest", LargeReplies.reading(this::manifest)));
    }

    private Answer create(Exchange exchange) {
        exchange.parameters().only();
        NewTable wanted = StrictReader.JSON.read(exchange.takeBody(), NewTable.class);
        PrimaryKey.ByName key = PrimaryKey.asked(wanted.key(), wanted.versionColumn(), wanted.keep());
        Supplier<CompletableFuture<Reply.Table>> create = creationOf(wanted, key, exchange);
        if (!wanted.ifNotExists()) {
            return Answer.json(201, exchange.await(create.get()));
        }
        Tables.Creation outcome = exchange.await(client.tables(exchange).unlessItExists(wanted.table(), key, create));
        return Answer.json(outcome.isNew() ? 201 : 200, outcome.table());
    }

    private Supplier<CompletableFuture<Reply.Table>> creationOf(
            NewTable wanted, PrimaryKey.@Nullable ByName key, Exchange exchange) {
        if (Stream.of(wanted.columns(), wanted.schema(), wanted.like())
                        .filter(Objects::nonNull)
                        .count()
                != 1) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "give either \"columns\" or \"schema\" or \"like\"");
        }
        Tables tables = client.tables(exchange);
        if (wanted.like() != null) {
            TableDefinition model =
                    exchange.await(tables.describe(wanted.like())).definition();
            return () -> tables.createLike(wanted.table(), model, wanted.tablets(), wanted.partitionBy(), key);
        }
        Schema schema =
                wanted.columns() != null ? Schema.parse(wanted.columns()) : Objects.requireNonNull(wanted.schema());
        return () -> tables.create(
                wanted.table(),
                schema,
                requireNonNullElse(wanted.tablets(), 1),
                requireNonNullElse(wanted.partitionBy(), List.of()),
                key);
    }

    private Answer list(Exchange exchange) {
        Parameters query = exchange.parameters().only("namespace", "containing", "after", "limit");
        int limit = Math.toIntExact(query.number("limit", 1, CallRules.MAX_PAGE).orElse(DEFAULT_PAGE));
        List<TableName> found = exchange.await(client.tables(exchange)
                .list(
                        query.text("namespace").orElse(null),
                        query.text("containing").orElse(null),
                        query.text("after").map(TableName::parse).orElse(null),
                        limit + 1));
        return Answer.json(
                found.size() > limit ? new Page(found.subList(0, limit), found.get(limit - 1)) : new Page(found, null));
    }

    private void describe(Exchange exchange) {
        TableName table = exchange.parameters().only().table();
        exchange.tie(client.tables(exchange).show(table))
                .thenAccept(reply -> LargeReplies.answerInTurn(
                        exchange,
                        reply,
                        Answer.JSON,
                        Answer.class,
                        _ -> Answer.json(reply).body(),
                        Thread::startVirtualThread))
                .exceptionally(thrown -> {
                    exchange.fail(thrown);
                    return null;
                });
    }

    private Answer alter(Exchange exchange) {
        Parameters given = exchange.parameters().only("revision");
        TableName table = given.table();
        Optional<Integer> revision = ClientLogic.revisionIn(given);
        Change change = StrictReader.JSON.read(exchange.takeBody(), Change.class);
        List<DefinitionChange> others = change.ofDefinition();
        String typed = change.addColumn() != null ? change.addColumn() : change.widenColumn();
        if (others.size() + (change.addColumn() == null ? 0 : 1) + (change.widenColumn() == null ? 0 : 1) != 1) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "give one change, such as \"add_column\", \"widen_column\", \"rename_column\" or \"drop_column\"");
        }
        if ((typed == null ? change.type() != null : change.dryRun())
                || (change.renameColumn() == null && change.to() != null)) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "\"type\" goes with adding or widening, \"to\" with renaming, and \"dry_run\" with any change that has no type");
        }
        if (revision.isPresent()
                && others.stream().allMatch(other -> other.rule().isEmpty())) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, "revision goes with a change of a rule, and not of a column");
        }
        Tables tables = client.tables(exchange);
        if (typed != null) {
            Type type = Type.parse(needed("type", change.type()));
            return Answer.json(exchange.await(
                    change.addColumn() != null
                            ? tables.addColumn(table, typed, type)
                            : tables.widenColumn(table, typed, type)));
        }
        TableDefinition now = client.describe(exchange);
        TableDefinition read = revision.map(seen -> now.withRules(now.rules().withRevision(seen)))
                .orElse(now);
        return Answer.json(exchange.await(
                change.dryRun() ? tables.tryOut(read, others.getFirst()) : tables.change(read, others.getFirst())));
    }

    private static String needed(String field, @Nullable String value) {
        if (value == null) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "\"" + field + "\" is missing or null");
        }
        return value;
    }

    private Answer drop(Exchange exchange) {
        TableName table = exchange.parameters().only().table();
        return Answer.json(exchange.await(client.tables(exchange).drop(table)));
    }

    private Answer stats(Exchange exchange) {
        TableName table = exchange.parameters().only().table();
        return Answer.json(exchange.await(client.tables(exchange).stats(table)));
    }

    private Answer top(Exchange exchange) {
        Parameters query = exchange.parameters().only("namespace", "limit");
        var call = new Call.Top(
                query.text("namespace").map(List::of).orElse(null),
                query.number("limit", 1, Call.Top.MAX_LIMIT)
                        .map(Math::toIntExact)
                        .orElse(Call.Top.DEFAULT_LIMIT));
        return Answer.json(exchange.await(client.gateway().top(call, exchange.grant())));
    }

    private Answer manifest(Exchange exchange) {
        TableName name = exchange.parameters().only().table();
        Caller caller = client.caller(exchange);
        Reply.Table table = exchange.await(caller.call(new Call.DescribeTable(name)));
        var views = IntStream.range(0, table.definition().tablets())
                .mapToObj(tablet -> new Call.ReadTablet(name, table.definition().id(), tablet, false, true))
                .map(read -> exchange.tie(caller.call(read)))
                .toList();
        return Answer.json(
                ManifestView.of(table, views.stream().map(exchange::await).toList()));
    }
}
