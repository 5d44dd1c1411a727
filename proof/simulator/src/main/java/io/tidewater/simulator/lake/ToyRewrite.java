package io.tidewater.simulator.lake;

import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.port.Erasure;
import io.tidewater.core.port.Lake;
import io.tidewater.core.scan.Lineage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A round of maintenance on a {@link ToyLake}. It joins all the files, or takes an erasure's rows out of one, so that an
 * erasure has many rounds between which anything can happen.
 */
record ToyRewrite(
        ToyLake lake, List<String> replaced, List<Lake.Upload> uploads, Lineage lineage, Erasure.Progress progress)
        implements Lake.Rewrite {
    private static final String ALL = "all";

    static List<String> inputs(Metadata base, Lake.Task task) {
        return compacts(base, task)
                ? base.files()
                : left(base, task).stream().limit(1).toList();
    }

    /** @param ids the rows of the {@link #inputs} */
    static Lake.Outcome of(ToyLake lake, Metadata base, Lake.Task task, long[] ids, String keyPrefix) {
        List<String> inputs = inputs(base, task);
        Lineage lineage = Lineage.concat(inputs.stream().map(base::lineageOf).toList());
        Erasure erasure = task.erasure();
        int[] kept = new int[ids.length];
        Arrays.setAll(kept, row -> row);
        int[] survivors = erasure == null ? kept : erasure.survivors(Rows.withIds(ids), lineage);

        var left = new ArrayList<>(left(base, task));
        left.removeAll(inputs);
        var progress = new Erasure.Progress(
                left.isEmpty() ? Map.of() : Map.of(ALL, left),
                task.progress().erasedRows() + ids.length - survivors.length,
                !compacts(base, task));
        if (!compacts(base, task) && survivors.length == ids.length) {
            return new Lake.Unchanged(progress);
        }
        byte[] file = ToyLake.dataFileOf(
                Arrays.stream(survivors).mapToLong(row -> ids[row]).toArray());
        return new ToyRewrite(
                lake,
                inputs,
                file.length == 0 ? List.of() : List.of(new Lake.Upload(keyPrefix + ALL + ToyLake.DATA_SUFFIX, file)),
                lineage.select(survivors),
                progress);
    }

    private static boolean compacts(Metadata base, Lake.Task task) {
        return task.erasure() == null || (task.progress().compactsNext() && ToyLake.isWorthCompacting(base));
    }

    private static List<String> left(Metadata base, Lake.Task task) {
        Map<String, List<String>> left = task.progress().left();
        return left == null ? base.files() : left.getOrDefault(ALL, List.of());
    }

    @Override
    public CompletableFuture<Lake.Version> commit(
            TableDefinition table, BaseTable parent, String keyPrefix, long nowMillis) {
        return lake.load(parent).thenApply(before -> {
            var files = new ArrayList<>(before.files());
            files.removeAll(replaced);
            var lineages = new ArrayList<String>();
            files.forEach(file -> lineages.add(before.lineageOf(file).toString()));
            for (Lake.Upload upload : uploads) {
                files.add(upload.key());
                lineages.add(lineage.toString());
            }
            var obsolete = new ArrayList<>(replaced);
            obsolete.add(parent.metadataKey());
            return ToyLake.version(
                    new Metadata(table.id(), table.schemaId(), before.sequence() + 1, files, lineages, before.added()),
                    keyPrefix,
                    obsolete);
        });
    }
}
