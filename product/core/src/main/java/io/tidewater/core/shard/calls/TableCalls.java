package io.tidewater.core.shard.calls;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.DefinitionChange;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.SchemaStep;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.table.TableRules;
import io.tidewater.api.table.Timeline;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.TableFolders;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.TabletRef;
import io.tidewater.core.log.ShardLog.Pace;
import io.tidewater.core.port.TableChange;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Timing;
import io.tidewater.core.shard.context.Replies;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.definition.DefinitionPropagator;
import io.tidewater.core.shard.definition.KeyedTables;
import io.tidewater.core.shard.definition.Reinstaller;
import io.tidewater.core.shard.definition.Tombstones;
import io.tidewater.core.shard.publish.Demands;
import io.tidewater.core.shard.publish.Publisher;
import io.tidewater.core.shard.state.ShardState;
import io.tidewater.core.shard.state.Tablet;
import io.tidewater.core.shard.state.Views;
import io.tidewater.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Creating, describing, altering, dropping and listing tables. */
public final class TableCalls {
    static final String PUBLISHING_RULE = "a rule for publishing";

    private final ShardContext context;
    private final ShardState state;
    private final Lookup lookup;
    private final DefinitionPropagator propagator;
    private final Tombstones tombstones;
    private final Views views;
    private final Publisher publisher;
    private final Demands demands;
    private final Reinstaller reinstaller;
    private final CaseTwins twins;

    public TableCalls(
            ShardContext context,
            Lookup lookup,
            DefinitionPropagator propagator,
            Tombstones tombstones,
            Views views,
            Publisher publisher,
            Demands demands,
            Reinstaller reinstaller,
            CaseTwins twins) {
        this.context = context;
        this.state = context.state();
        this.lookup = lookup;
        this.propagator = propagator;
        this.tombstones = tombstones;
        this.views = views;
        this.publisher = publisher;
        this.demands = demands;
        this.reinstaller = reinstaller;
        this.twins = twins;
    }

    public CompletableFuture<Reply> create(Call.CreateTable call) {
        var plain = new TableDefinition(
                call.table(),
                call.tableId(),
                call.tablets(),
                List.of(call.schema().validate()),
                call.partitionBy());
        TableDefinition first = (call.primaryKey() == null
                        ? plain
                        : KeyedTables.withKey(
                                plain, call.primaryKey(), context.env().level().current()))
                .revised(rulesFor(call, plain));
        List<SchemaStep> history = call.history();
        if (history != null) {
            history.forEach(step -> requireLevelFor(step.change()));
        }
        return history == null
                ? create(call, first)
                : context.resume(Futures.supplyAsync(
                                () -> after(history, first), context.env().background()))
                        .thenCompose(definition -> create(call, definition));
    }

    private static TableDefinition after(List<SchemaStep> history, TableDefinition first) {
        TableDefinition table = first;
        for (SchemaStep step : history) {
            table = step.applyTo(table);
        }
        return table;
    }

    private CompletableFuture<Reply> create(Call.CreateTable call, TableDefinition definition) {
        CompletableFuture<Void> logged = state.named(call.table(), 0) == null
                ? twins.unlessTwin(call.table(), () -> logCreation(placed(definition)))
                : context.log().barrier(Pace.NOW);
        return logged.thenCompose(_ -> {
            Tablet home = state.named(call.table(), 0);
            if (home == null || home.isDropped()) {
                throw new TidewaterException(
                        ErrorCode.BUSY, "an earlier table \"" + call.table() + "\" is being dropped");
            }
            if (!home.definition().id().equals(call.tableId())) {
                throw new TidewaterException(ErrorCode.TABLE_EXISTS, "table \"" + call.table() + "\" already exists");
            }
            return home.hasIntent()
                    ? lookup.confirmed(home.ref()).thenApply(views::table)
                    : Futures.completed(views.table(home));
        });
    }

    private TableRules rulesFor(Call.CreateTable call, TableDefinition plain) {
        TableRules given = call.rules() == null ? TableRules.NONE : call.rules().forNewTable(call.schema());
        if (given.publishesEveryMerge() != null) {
            requireLevel5(context, PUBLISHING_RULE);
        }
        if (call.rules() != null && !call.rules().partitionings().isEmpty()) {
            // The model's partition fields may have other names than the usual ones, which columns then have.
            given = given.withPartitionings(plain.partitionings());
        }
        if (call.restoring() != null) {
            return given.withRestoring(call.restoring());
        }
        Retention.ByName usual = state.rulesOf(call.table().namespace()).retention();
        return given.retention() == null && usual != null && usual.fits(call.schema())
                ? given.withRetention(usual.boundTo(call.schema()))
                : given;
    }

    /** A creation that meets a lost bucket is sent again, and by then the bucket is known to be silent. */
    private TableDefinition placed(TableDefinition table) {
        ObjectStore store = context.env().store();
        Duration patience = new Timing(context.settings().failureTimeout()).storeTimeout();
        List<Duration> silences = store.silences();
        return TableFolders.place(
                table, store.buckets(), bucket -> silences.get(bucket).compareTo(patience) < 0);
    }

    private CompletableFuture<Void> logCreation(TableDefinition definition) {
        requireRoom(state, definition.name(), definition.schemas().subList(0, definition.schemaId()));
        Environment env = context.env();
        Timeline timeline = Timeline.firstIn(state.incarnation());
        return context.uploads()
                .withUploadId(
                        definition,
                        uploadId -> context.resume(
                                        env.lake().create(definition, uploadId.keyPrefix(), context.commitTimeMillis()))
                                .thenCompose(version -> context.log()
                                        .commit(
                                                new LogRecord.Creating(
                                                        TableFolders.of(definition)
                                                                .stem(),
                                                        uploadId.number()),
                                                Pace.NOW)
                                        .thenApply(_ -> version))
                                .thenCompose(version -> context.upload(
                                                version.uploads(), context.dueNow(definition.name()))
                                        .thenCompose(_ -> tombstones.commit(new LogRecord.Create(
                                                definition, version.base().on(timeline), uploadId.number())))))
                .thenRun(() ->
                        Optional.ofNullable(state.named(definition.name(), 0)).ifPresent(propagator::finish));
    }

    static void requireRoom(ShardState state, TableName table, List<Schema> schemas) {
        if (!state.hasRoomAfter(schemas)) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the node of shard " + state.shard() + " has no room for another schema of \"" + table
                            + "\": tables, schemas and streams fill their share of its memory. Drop tables, delete streams or add nodes");
        }
    }

    /** A schema may be added during the wait for a version, and must reach every tablet before a writer hears of it. */
    public CompletableFuture<Reply> describe(Call.DescribeTable call) {
        Boolean withMerges = call.withMerges();
        CompletableFuture<Tablet> found = lookup.lookedUp(new TabletRef(call.table(), null, 0));
        return Boolean.FALSE.equals(withMerges)
                ? found.thenApply(views::table)
                : found.thenCompose(home -> publisher
                                .readers()
                                .catchUp(home, withMerges != null, Boolean.TRUE.equals(call.anyFiles()))
                                .thenCompose(_ -> lookup.expected(home.ref(), waited -> !waited.hasIntent())))
                        .thenApply(views::table);
    }

    public CompletableFuture<Reply> alter(Call.AlterTable call) {
        var ref = new TabletRef(call.table(), call.tableId(), 0);
        int from = call.fromSchemaId();
        return redefine(ref, home -> {
            TableDefinition table = home.definition();
            Schema wanted = SchemaStep.following(table.upTo(from), call.schema());
            if (from == table.schemaId()) {
                return table.withSchema(wanted);
            }
            if (!table.schemas().get(from + 1).equals(wanted)) {
                throw new TidewaterException(
                        ErrorCode.SCHEMA_CONFLICT,
                        "the schema of \"" + table.name() + "\" has changed since it was read");
            }
            return table;
        });
    }

    /** Release 0.4 takes it for granted that a required column stays required, in its scans and its restores. */
    private void requireLevelFor(@Nullable DefinitionChange change) {
        if (change instanceof DefinitionChange.AllowNull) {
            requireLevel5(context, "making a column optional");
        } else if (change instanceof DefinitionChange.PublishEveryMerge) {
            requireLevel5(context, PUBLISHING_RULE);
        }
    }

    static void requireLevel5(ShardContext context, String feature) {
        if (context.env().level().current() < 5) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    feature + " needs level 5, which the cluster reaches once every node runs release 0.5");
        }
    }

    public CompletableFuture<Reply> change(Call.ChangeTable call) {
        requireLevelFor(call.change());
        var ref = new TabletRef(call.table(), call.tableId(), 0);
        Function<Tablet, TableDefinition> change = home -> {
            TableDefinition table = home.definition();
            TableDefinition next =
                    call.change().applyTo(table, table.upTo(call.fromSchemaId()).schemaId());
            home.ruleChanges()
                    .requireUnchangedSince(
                            call.fromRevision(), next.rules(), table.name().toString());
            boolean confirms = !call.dryRun()
                    && next.equals(table)
                    && call.change()
                            .rule()
                            .filter(rule -> home.ruleChanges().beginConfirming(rule, call.fromRevision()))
                            .isPresent();
            return confirms
                    ? table.withRules(table.rules().withRevision(table.rules().revision() + 1))
                    : next;
        };
        return call.dryRun()
                ? lookup.confirmed(ref)
                        .thenApply(home ->
                                new Reply.Table(change.apply(home), home.home().base(), views.receipt(home)))
                : redefine(ref, change).copy(); // A caller that goes away cancels its future.
    }

    /**
     * The one way in which a definition changes. It publishes what {@code change} makes of the definition until that is the
     * definition itself, so a change that another overtakes is worked out again. It answers once every tablet has the result.
     */
    private CompletableFuture<Reply> redefine(TabletRef ref, Function<Tablet, TableDefinition> change) {
        return lookup.confirmed(ref).thenCompose(home -> {
            var alter = new TableChange.Alter(home.definition(), change.apply(home));
            if (alter.newSchema() == null && !alter.changesRules()) {
                return home.hasIntent()
                        ? propagator
                                .finish(home)
                                .thenCompose(_ -> lookup.confirmed(ref))
                                .thenApply(views::table)
                        : Futures.<Reply>completed(views.table(home));
            }
            if (alter.newSchema() != null) {
                requireRoom(state, ref.table(), home.definition().schemas());
            }
            // The waiting merges go first, so that the rewrite or the sorting that a change begins finds their files.
            return publisher
                    .readers()
                    .catchUp(home, false, false)
                    .thenCompose(_ -> publisher.publish(home, alter, List.of()))
                    // The parent version may be gone because the table or the shard is, which is no damage.
                    .exceptionallyCompose(failure -> lookup.confirmed(ref).thenCompose(_ -> Futures.failed(failure)))
                    .thenCompose(_ -> propagator.finish(home))
                    .thenCompose(_ -> redefine(ref, change));
        });
    }

    public CompletableFuture<Reply> drop(Call.DropTable call) {
        return context.log()
                .submit(new LogRecord.Drop(new TabletRef(call.table(), call.tableId(), 0), call.restoring()), Pace.NOW)
                .thenCompose(outcome -> {
                    Tablet home = state.named(call.table(), 0);
                    if (home != null
                            && home.isDropped()
                            && home.definition().id().equals(call.tableId())) {
                        demands.changed(home);
                        return propagator.finish(home).thenApply(_ -> new Reply.Done());
                    }
                    return Futures.completed(
                            state.hasTombstone(call.tableId()) ? new Reply.Done() : Replies.of(outcome));
                });
    }

    public CompletableFuture<Reply> install(Call.InstallTablet call) {
        return context.log()
                .commit(new LogRecord.Install(call.definition(), call.tablet(), call.firstSchemaId()), Pace.NOW)
                .thenApply(_ -> reinstaller.afterInstall(call));
    }

    public CompletableFuture<Reply> remove(Call.RemoveTablet call) {
        reinstaller.beforeRemove(call);
        Tablet tablet = state.named(call.table(), call.tablet());
        return tombstones
                .commit(new LogRecord.Remove(call.table(), call.tableId(), call.tablet(), List.of()))
                .<Reply>thenApply(_ -> new Reply.Done())
                .whenComplete((_, _) -> Optional.ofNullable(tablet).ifPresent(demands::changed));
    }

    public CompletableFuture<Reply> list(Call.ListTables call) {
        return context.log()
                .confirm()
                .thenApply(_ ->
                        new Reply.Tables(state.names().page(call), state.shard().end()));
    }
}
