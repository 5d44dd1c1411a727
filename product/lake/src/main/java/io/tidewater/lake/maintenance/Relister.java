package io.tidewater.lake.maintenance;

import io.tidewater.api.rows.Iterators;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.time.Futures;
import io.tidewater.core.memory.Budget;
import io.tidewater.core.port.Lake.Sink;
import io.tidewater.lake.compat.DisputedPartitions;
import io.tidewater.lake.compat.FileSchemas;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.Manifest.Kind;
import io.tidewater.lake.iceberg.ManifestEntry;
import io.tidewater.lake.iceberg.Manifests;
import io.tidewater.lake.iceberg.TableSpecs;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Lists the files of some manifests again, in the table's current schema. Each new manifest is stored before the next is
 * made, so memory is bounded however many files there are and however much their entries grow. Used once.
 */
final class Relister {
    private record Sort(int specId, Kind kind) {}

    private final Manifests manifests;
    private final TableDefinition table;
    private final TableSpecs specs;
    private final String keyPrefix;
    private final Sink sink;
    private final Executor executor;
    private final Budget memory;
    private final List<Manifest> stored = new ArrayList<>();

    Relister(
            Manifests manifests,
            TableDefinition table,
            TableSpecs specs,
            String keyPrefix,
            Sink sink,
            Executor executor,
            Budget memory) {
        this.manifests = manifests;
        this.table = table;
        this.specs = specs;
        this.keyPrefix = keyPrefix;
        this.sink = sink;
        this.executor = executor;
        this.memory = memory;
    }

    /** Gives the new manifests, once they are stored. */
    CompletableFuture<List<Manifest>> relist(List<Manifest> old) {
        CompletableFuture<Void> done = Futures.done();
        for (List<Manifest> alike : old.stream()
                .collect(Collectors.groupingBy(Relister::sortOf, LinkedHashMap::new, Collectors.toList()))
                .values()) {
            for (int from = 0; from < alike.size(); ) {
                List<Manifest> some =
                        alike.subList(from, from + Policy.countToRead(table, alike.subList(from, alike.size())));
                done = done.thenCompose(_ -> relistInTurn(some));
                from += some.size();
            }
        }
        return done.thenApply(_ -> List.copyOf(stored));
    }

    /** Any number of tables can be widened at once, so each step waits for its share of one budget. */
    private CompletableFuture<Void> relistInTurn(List<Manifest> some) {
        Budget.Share share = memory.shareOf(this);
        var granted = new CompletableFuture<Void>();
        share.ask(Policy.bytesOf(table, some), () -> granted.complete(null));
        return granted.thenComposeAsync(_ -> manifests.fetch(some, specs), executor)
                .thenComposeAsync(this::store, executor)
                .whenComplete((_, _) -> share.release());
    }

    /** A round takes every working manifest whatever their size, and only as many fresh ones as fit. */
    private static Sort sortOf(Manifest manifest) {
        return new Sort(manifest.partitionSpecId(), manifest.is(Kind.SETTLED) ? Kind.SETTLED : Kind.FRESH);
    }

    private CompletableFuture<Void> store(Manifests.Fetched fetched) {
        List<Manifest> sources = fetched.manifests();
        Map<String, Long> addedBy = fetched.snapshotIdsByLocation();
        Function<Boolean, Iterator<ManifestEntry>> entries = disputed -> Iterators.map(
                fetched.files()
                        .filter(file ->
                                DisputedPartitions.takes(specs.byId(file.specId()), file.location(), file.partition())
                                        == disputed)
                        .iterator(),
                file -> ManifestEntry.kept(file, Objects.requireNonNull(addedBy.get(file.location()))));
        return store(entries.apply(false), sources.getFirst().partitionSpecId(), sources)
                .thenComposeAsync(_ -> store(entries.apply(true), DisputedPartitions.SPEC_ID, sources), executor);
    }

    private CompletableFuture<Void> store(Iterator<ManifestEntry> entries, int specId, List<Manifest> sources) {
        if (!entries.hasNext()) {
            return Futures.done();
        }
        Manifests.Written part = manifests.write(
                specs.byId(specId),
                Iterators.limit(entries, Policy.filesPerManifest(table, sources)),
                sortOf(sources.getFirst()).kind,
                FileSchemas.oldestOf(sources.stream().map(Manifest::path)).orElseThrow(),
                keyPrefix + stored.size());
        stored.add(part.manifest());
        return sink.store(List.of(part.upload())).thenComposeAsync(_ -> store(entries, specId, sources), executor);
    }
}
