package io.tidewater.lake.maintenance;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.core.port.Lake.Encoded;
import io.tidewater.core.port.Lake.Sink;
import io.tidewater.lake.compat.FileSchemas;
import io.tidewater.lake.keys.StandingRows;
import io.tidewater.lake.maintenance.Policy.Plan;
import io.tidewater.lake.merge.DataFileEncoder;
import io.tidewater.lake.object.LakeStore;
import io.tidewater.lake.object.SortMarks;
import io.tidewater.lake.scan.OpenFile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;

/** Which of a round's data files go through the {@link FileRewriter}, and what a failure there means. Used once. */
final class Compaction {
    /**
     * @param stored the keys of added files that were stored on the way
     * @param wasted those of files that were stored and are not added
     * @param unfit outdated files that cannot be written again, being damaged, each with its failure
     * @param more whether files are left to join that the round had no room for
     */
    record Result(
            List<DataFile> removed,
            Encoded added,
            List<String> stored,
            List<String> wasted,
            Map<DataFile, TidewaterException> unfit,
            boolean more) {}

    private final LakeStore store;
    private final TableDefinition table;
    private final PartitionSpec currentSpec;
    private final StandingRows standing;
    private final ToLongFunction<List<DataFile>> odds;
    private final Plan plan;
    private final List<DataFile> renewed;
    private final List<DataFile> outdated;
    private final Map<String, byte[]> contents = new ConcurrentHashMap<>();
    private final List<DataFile> removed = new ArrayList<>();
    private final Map<String, TidewaterException> unread = new ConcurrentHashMap<>();
    private final Map<DataFile, TidewaterException> unfit = new LinkedHashMap<>();

    /** @param aside the locations of files that have failed before, and so are joined with no other */
    Compaction(
            LakeStore store,
            TableDefinition table,
            PartitionSpec currentSpec,
            StandingRows standing,
            List<DataFile> files,
            Set<String> aside,
            ToLongFunction<List<DataFile>> odds) {
        this.store = store;
        this.table = table;
        this.currentSpec = currentSpec;
        this.standing = standing;
        this.plan = Policy.plan(
                files.stream().filter(file -> !aside.contains(file.location())).toList(), standing::weightOf, odds);
        this.odds = odds;
        int needed = FileSchemas.oldestThatServes(table);
        this.outdated = files.stream()
                .filter(file -> FileSchemas.idIn(file.location()) < needed
                        || Policy.isSwollen(file)
                        || standing.isWorn(file)
                        || Policy.wantsPartitions(table, file)
                        || SortMarks.lacksOrderOf(table, file.location()))
                .toList();
        this.renewed = Policy.filesToRenew(outdated, plan);
    }

    /** A damaged file that is outdated is left out, so that it does not stop the table's maintenance. */
    CompletableFuture<?> fetch() {
        return LakeStore.inTurns(
                Stream.concat(plan.inputs().stream(), renewed.stream().filter(Policy::isReadWhole))
                        .toList(),
                file -> store.fetch(keyOf(file))
                        .thenApply(bytes -> contents.put(file.location(), bytes) == null)
                        .exceptionally(failure -> {
                            TidewaterException cause = TidewaterException.from(failure);
                            if (cause.code() != ErrorCode.CORRUPT || !outdated.contains(file)) {
                                throw cause;
                            }
                            unread.put(file.location(), cause);
                            return false;
                        }));
    }

    /** Takes seconds, once the files are fetched. It is called on the executor, and completes there. */
    CompletableFuture<Result> run(DataFileEncoder encoder, Sink sink, Executor executor) {
        var rewriter = new FileRewriter(table, standing, encoder, sink, executor);
        var widths = new Widths(file -> table.schemaId() == 0
                ? 0
                : FileSchemas.widthOf(held(file).parseFooter().storedSchema()));
        CompletableFuture<Void> joined = Futures.done();
        for (List<DataFile> planned : plan.groups()) {
            List<DataFile> sound = planned.stream()
                    .filter(file -> !unread.containsKey(file.location()))
                    .toList();
            if (sound.size() < 2) {
                continue;
            }
            for (List<DataFile> group : widths.divide(sound, standing::weightOf, odds)) {
                joined = joined.thenComposeAsync(_ -> join(group, rewriter), executor);
            }
        }
        return joined.thenComposeAsync(
                _ -> {
                    boolean more = plan.more() && !removed.isEmpty();
                    return renewTheRest(rewriter, executor).thenApply(_ -> {
                        contents.clear();
                        return new Result(removed, encoder.finish(), encoder.taken(), encoder.wasted(), unfit, more);
                    });
                },
                executor);
    }

    /** Files whose rows prove too large stay as they are. */
    private CompletableFuture<Void> join(List<DataFile> files, FileRewriter rewriter) {
        return rewriter.rewrite(files.stream().map(this::held).toList())
                .thenRun(() -> removed.addAll(files))
                .exceptionally(failure -> {
                    TidewaterException cause = TidewaterException.from(failure);
                    if (cause.code() != ErrorCode.LIMIT_EXCEEDED) {
                        throw cause;
                    }
                    return null;
                });
    }

    private CompletableFuture<Void> renewTheRest(FileRewriter rewriter, Executor executor) {
        var chosen = new HashSet<>(renewed);
        chosen.addAll(plan.inputs());
        removed.forEach(chosen::remove);
        CompletableFuture<Void> done = Futures.done();
        for (DataFile file : outdated.stream().filter(chosen::contains).toList()) {
            done = done.thenCompose(_ -> renew(file, rewriter, executor));
        }
        return done;
    }

    private CompletableFuture<Void> renew(DataFile file, FileRewriter rewriter, Executor executor) {
        boolean isHeld = contents.containsKey(file.location());
        TidewaterException damage = unread.get(file.location());
        if (damage != null) {
            unfit.put(file, damage);
            return Futures.done();
        }
        return (isHeld ? CompletableFuture.completedFuture(held(file)) : OpenFile.withFooter(store, file))
                .thenComposeAsync(
                        open -> Policy.wantsPartitions(table, file)
                                ? rewriter.partition(open, currentSpec)
                                : rewriter.rewrite(List.of(open)),
                        executor)
                .whenCompleteAsync(
                        (_, failure) -> {
                            contents.remove(file.location());
                            if (failure == null) {
                                removed.add(file);
                            } else {
                                unfit.put(file, TidewaterException.from(failure));
                            }
                        },
                        executor)
                .exceptionally(failure -> {
                    if (!FileRewriter.isUnfit(failure)) {
                        throw TidewaterException.from(failure);
                    }
                    return null;
                });
    }

    private OpenFile held(DataFile file) {
        return new OpenFile(store, keyOf(file), file, Objects.requireNonNull(contents.get(file.location())));
    }

    private String keyOf(DataFile file) {
        return store.keyOf(file.location());
    }
}
