package io.tidewater.core.merge;

import io.tidewater.api.schema.Schema;
import io.tidewater.api.table.Merge;
import io.tidewater.api.time.Futures;
import io.tidewater.core.Counters;
import io.tidewater.core.log.Tenure;
import io.tidewater.core.manifest.Manifest;
import io.tidewater.core.manifest.Tablet;
import io.tidewater.core.port.Lake;
import io.tidewater.core.record.LogRecord;
import io.tidewater.store.Due;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Moves the base tables whose home is this shard, one version at a time for each (rule R9). */
public final class Publisher {
    /** One table's commits in progress. */
    private static final class Line {
        final TreeMap<Merge, Merge> offered =
                new TreeMap<>(Comparator.comparingInt(Merge::tablet).thenComparingLong(Merge::from));
        CompletableFuture<?> last = Futures.done();
        int commits;
        boolean appendDue;
        int failures;

        @Nullable
        String cause;
    }

    /** What a version changes, besides the pointer, and when it is due. */
    private record Change(List<Merge> added, @Nullable Schema schema, List<Long> otherUploads, Due due) {}

    private final Tenure tenure;
    private final Lake lake;
    private final Waiters waiters;
    private final Map<Tablet, Line> lines = new LinkedHashMap<>();

    /** When each table's last checkpoint began. */
    private final Map<Tablet, Due> checkpoints = new WeakHashMap<>();

    public Publisher(Tenure tenure, Waiters waiters) {
        this.tenure = tenure;
        this.lake = tenure.env().lake();
        this.waiters = waiters;
    }

    /** Takes another tablet's committed merges, and completes once they are published or the table is dropped. */
    public CompletableFuture<Void> offer(Tablet home, List<Merge> merges) {
        Line line = lineOf(home);
        merges.forEach(merge -> line.offered.put(merge, merge));
        CompletableFuture<Void> published =
                waiters.until(home, () -> merges.stream().allMatch(merge -> isPublished(home, merge)));
        publishMerged(home);
        return published;
    }

    /** Gives the table its next schema, unless another has followed {@code fromSchemaId} by the time of its turn. */
    public CompletableFuture<Void> alter(Tablet home, int fromSchemaId, Schema schema) {
        return inTurn(
                home,
                () -> home.definition().schemaId() != fromSchemaId
                        ? Futures.done()
                        : commit(
                                home,
                                new Change(
                                        List.of(),
                                        schema,
                                        List.of(),
                                        tenure.dueNow(home.ref().table())),
                                Futures::done,
                                prefix -> lake.alter(
                                        home.definition().withSchema(schema),
                                        home.home().base(),
                                        prefix,
                                        now())));
    }

    /** Sees to it that every committed merge that the home knows of gets published. */
    void publishMerged(Tablet home) {
        Line line = lineOf(home);
        if (line.appendDue) {
            return;
        }
        line.appendDue = true;
        inTurn(home, () -> {
            line.appendDue = false;
            List<Merge> merges = unpublished(home, line);
            CompletableFuture<Void> appended =
                    merges.isEmpty() ? Futures.done() : append(home, merges, dueOf(home), Futures::done);
            return appended.whenComplete((_, failure) -> noteOutcome(home, line, failure));
        });
    }

    /**
     * Publishes a merge of the home tablet along with its commit, if the table is not busy: the metadata goes up beside
     * the data, and both records share a log object.
     *
     * @param logged completes when the merge's own record has been submitted, and fails if it never will be
     * @return completes when that record should be submitted, which is once the metadata is stored or has failed
     */
    CompletableFuture<Void> publishAlong(Tablet home, Merge merge, Due due, CompletableFuture<Void> logged) {
        if (lines.containsKey(home) || !home.generations().merges().isEmpty()) {
            return Futures.done();
        }
        var ready = new CompletableFuture<Void>();
        inTurn(
                        home,
                        () -> append(home, List.of(merge), due, () -> {
                            ready.complete(null);
                            return logged;
                        }))
                .whenComplete((_, _) -> ready.complete(null));
        return ready;
    }

    CompletableFuture<Void> rewrite(Tablet home, Lake.Rewrite rewrite, long upload) {
        return inTurn(
                home,
                () -> commit(
                        home,
                        new Change(
                                List.of(),
                                null,
                                List.of(upload),
                                tenure.dueNow(home.ref().table())),
                        Futures::done,
                        prefix -> rewrite.commit(home.definition(), home.home().base(), prefix, now())));
    }

    void checkpointBegins(Tablet tablet) {
        checkpoints.put(tablet, tenure.dueNow(tablet.ref().table()));
    }

    /** A version that follows a checkpoint's merges keeps that checkpoint's place, and does not queue behind a burst again. */
    private Due dueOf(Tablet home) {
        Due now = tenure.dueNow(home.ref().table());
        Due begun = checkpoints.getOrDefault(home, now);
        return now.isBefore(begun.plus(Due.UNHURRIED)) ? begun : now;
    }

    /** Why the table's last append failed, until one succeeds. */
    @Nullable
    String causeOf(Tablet home) {
        Line line = lines.get(home);
        return line == null ? null : line.cause;
    }

    Stream<String> causes() {
        return lines.values().stream().map(line -> line.cause).filter(Objects::nonNull);
    }

    private void noteOutcome(Tablet home, Line line, @Nullable Throwable failure) {
        if (failure == null) {
            line.cause = null;
            line.failures = 0;
            line.offered.keySet().removeIf(merge -> isPublished(home, merge));
        } else {
            line.cause = tenure.report("publishing " + home.ref().table(), failure);
            line.appendDue = true;
            tenure.retry(line.failures++, () -> {
                line.appendDue = false;
                publishMerged(home);
            });
        }
    }

    private static boolean isPublished(Tablet home, Merge merge) {
        return merge.to() <= home.home().published().get(merge.tablet());
    }

    /** An offer starts at or below what is published, so each tablet's merges here follow on without a gap. */
    private static List<Merge> unpublished(Tablet home, Line line) {
        return Stream.concat(home.generations().merges().stream(), line.offered.keySet().stream())
                .filter(merge -> !isPublished(home, merge))
                .toList();
    }

    private CompletableFuture<Void> append(
            Tablet home, List<Merge> merges, Due due, Supplier<CompletableFuture<Void>> gate) {
        return commit(
                home,
                new Change(merges, null, List.of(), due),
                gate,
                prefix -> lake.append(home.definition(), home.home().base(), merges, prefix, now()));
    }

    /** Builds a version, stores it, passes the gate, and swaps the pointer. */
    private CompletableFuture<Void> commit(
            Tablet home,
            Change change,
            Supplier<CompletableFuture<Void>> gate,
            Function<String, CompletableFuture<Lake.Version>> build) {
        String parent = home.home().base().metadataKey();
        return tenure.uploads()
                .withLot(
                        home.definition(),
                        lot -> tenure.resume(build.apply(lot.keyPrefix())).thenCompose(version -> {
                            var uploads = new ArrayList<>(change.otherUploads());
                            uploads.add(lot.number());
                            var record = new LogRecord.Published(
                                    home.ref(),
                                    parent,
                                    version.base(),
                                    change.added().stream()
                                            .map(LogRecord.Span::of)
                                            .toList(),
                                    change.schema(),
                                    version.obsolete(),
                                    uploads);
                            return tenure.upload(version.uploads(), change.due())
                                    .thenCompose(_ -> gate.get())
                                    .thenCompose(_ -> tenure.log().commit(record, waiters.paceFor(home)));
                        }))
                .thenRun(() -> {
                    tenure.counters().increment(Counters.Count.PUBLISHES);
                    waiters.changed(home);
                });
    }

    private CompletableFuture<Void> inTurn(Tablet home, Supplier<CompletableFuture<Void>> commit) {
        Line line = lineOf(home);
        CompletableFuture<?> previous = line.last;
        var ended = new CompletableFuture<Void>();
        line.last = ended;
        line.commits++;
        return previous.thenCompose(_ -> home.isDropped()
                        ? CompletableFuture.<Void>failedFuture(
                                Manifest.noSuchTable(home.ref()).toException())
                        : commit.get())
                .whenComplete((_, _) -> {
                    if (--line.commits == 0 && (home.isDropped() || !line.appendDue)) {
                        lines.remove(home, line);
                    }
                    ended.complete(null);
                });
    }

    private Line lineOf(Tablet home) {
        return lines.computeIfAbsent(home, _ -> new Line());
    }

    private long now() {
        return tenure.env().loop().wallMillis();
    }
}
