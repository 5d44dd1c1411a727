package io.tidewater.core.shard.publish;

import io.tidewater.api.table.DataFile;
import io.tidewater.api.time.Futures;
import io.tidewater.core.format.record.StagedCommit;
import io.tidewater.core.port.TableChange;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.Tablet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves the base tables whose home is this shard, one version at a time for each (rule R9). It publishes changes of definition, commits
 * of parts, rewrites and removals as they are given to it. Merges have a {@linkplain #merges publisher of their own}, with which they
 * share each table's turns. Runs on the loop.
 */
public final class Publisher {
    private final ShardContext context;
    private final CommitQueues turns;
    private final VersionWriter versions;
    private final SchemaRewrites schemaRewrites;
    private final MergePublisher merges;
    private final ReaderWaits readers;
    private Consumer<Tablet> onUpkeep = _ -> {};

    public Publisher(ShardContext context, Demands demands, BooleanSupplier catchingUp) {
        this.context = context;
        this.turns = new CommitQueues(context.env().loop());
        this.schemaRewrites = new SchemaRewrites(context, demands, home -> onUpkeep.accept(home));
        this.versions = new VersionWriter(context, demands, schemaRewrites, home -> onUpkeep.accept(home));
        this.merges = new MergePublisher(context, demands, turns, versions);
        this.readers = new ReaderWaits(context, demands, merges, schemaRewrites);
        new BackgroundPublisher(context, merges, catchingUp).start();
    }

    public MergePublisher merges() {
        return merges;
    }

    public ReaderWaits readers() {
        return readers;
    }

    /** Names who is told of each base table that may now want maintenance, or want it sooner. */
    public void onUpkeep(Consumer<Tablet> listener) {
        onUpkeep = listener;
    }

    public SchemaRewrites schemaRewrites() {
        return schemaRewrites;
    }

    /**
     * Completes once the change is published, or is dropped by {@link TableChange its rules}.
     *
     * @param uploads those that hold the objects which were stored for it beforehand
     */
    public CompletableFuture<Void> publish(Tablet home, TableChange change, List<Long> uploads) {
        return turns.inTurn(
                home,
                () -> isOvertaken(home, change)
                        ? Futures.done()
                        : versions.commit(
                                home,
                                new VersionWriter.Step(
                                        change,
                                        uploads,
                                        null,
                                        context.dueNow(home.ref().table()))));
    }

    /** Gives the number of rows that the change has removed. That is none if it is given up, or not {@code wanted} in its turn. */
    public CompletableFuture<Long> publish(
            Tablet home, TableChange.Remove change, long upload, BooleanSupplier wanted) {
        var step = new VersionWriter.Step(
                change, List.of(upload), null, context.dueNow(home.ref().table()));
        return turns.inTurn(
                home,
                () -> wanted.getAsBoolean()
                        ? context.uploads()
                                .withUploadId(
                                        home.definition(),
                                        uploadId -> versions.store(home, step, uploadId)
                                                .thenCompose(version -> versions.swap(home, version, List.of())
                                                        .thenApply(_ -> Objects.requireNonNull(version.removed())
                                                                .rows())))
                        : Futures.completed(0L));
    }

    /**
     * Completes once a version holds the transaction's parts. Fails if the record is refused, as a repeat's is.
     *
     * @param check may throw to refuse the commit. It runs in the commit's turn, so no change of the table's rules can follow it
     */
    public CompletableFuture<Void> publish(
            Tablet home, StagedCommit staged, TableChange.@Nullable Replacement replaces, Runnable check) {
        var change = new TableChange.Commit(
                staged.batches().stream()
                        .<Supplier<CompletableFuture<List<DataFile>>>>map(
                                batch -> () -> context.stagedLists().fetch(batch.listKey()))
                        .toList(),
                replaces);
        return turns.inTurn(home, () -> {
            check.run();
            return versions.commit(
                    home,
                    new VersionWriter.Step(
                            change, List.of(), staged, context.dueNow(home.ref().table())));
        });
    }

    /** The rules that need a table's files are the lake's. */
    private static boolean isOvertaken(Tablet home, TableChange change) {
        return switch (change) {
            case TableChange.Alter alter -> !alter.followsOn(home.definition());
            case TableChange.Append _, TableChange.Commit _, TableChange.Replace _, TableChange.Remove _ -> false;
        };
    }
}
