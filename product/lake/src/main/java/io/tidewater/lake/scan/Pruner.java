package io.tidewater.lake.scan;

import io.tidewater.api.filter.Filter;
import io.tidewater.lake.iceberg.FileDetails;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.TableSpecs;
import io.tidewater.lake.stamp.FileStamps;
import io.tidewater.parquet.RowGroupReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.expressions.Binder;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.InclusiveMetricsEvaluator;
import org.apache.iceberg.expressions.ManifestEvaluator;
import org.apache.iceberg.expressions.Projections;
import org.jspecify.annotations.Nullable;

/** Says which manifests, files and row groups may hold a row that passes a filter and is new enough. Thread-safe. */
public final class Pruner {
    private final long since;
    private final boolean filtered;
    private final TableSpecs specs;
    private final Expression rows;
    private final Map<Integer, Tests> bySpec = new ConcurrentHashMap<>();
    private final InclusiveMetricsEvaluator statistics;
    private final InclusiveMetricsEvaluator failing;
    private final LaterColumns laterColumns;

    private record Tests(ManifestEvaluator manifests, Evaluator partitions) {}

    public Pruner(TableSpecs specs, @Nullable Filter filter, long since) {
        this.since = since;
        filtered = filter != null;
        this.specs = specs;
        rows = filter == null ? Expressions.alwaysTrue() : FilterExpressions.impliedBy(filter);
        statistics = new InclusiveMetricsEvaluator(specs.schema(), rows);
        failing = new InclusiveMetricsEvaluator(
                specs.schema(),
                filter == null ? Expressions.alwaysFalse() : FilterExpressions.impliedBy(failing(filter)));
        laterColumns =
                new LaterColumns(specs, Binder.boundReferences(specs.schema().asStruct(), List.of(rows), true));
    }

    private Tests testsOf(int specId) {
        return bySpec.computeIfAbsent(specId, _ -> {
            PartitionSpec spec = specs.byId(specId);
            // Truncating the lowest integers wraps round to the highest. Column bounds prune such tables just as well.
            boolean mayWrap = spec.fields().stream()
                    .anyMatch(field -> field.transform().toString().startsWith("truncate"));
            Expression partition = mayWrap
                    ? Expressions.alwaysTrue()
                    : Projections.inclusive(spec).project(rows);
            return new Tests(
                    ManifestEvaluator.forPartitionFilter(partition, spec, true),
                    new Evaluator(spec.partitionType(), partition));
        });
    }

    /** Holds for every row that does not pass: the filter is false for it, or unknown, which takes a null. */
    private static Filter failing(Filter filter) {
        var reasons = new ArrayList<Filter>(List.of(new Filter.Not(filter)));
        filter.paths().forEach(path -> reasons.add(new Filter.IsNull(path)));
        return new Filter.Or(reasons);
    }

    public boolean mayMatch(Manifest manifest) {
        return manifest.sequenceNumber() > since
                && (!filtered || testsOf(manifest.partitionSpecId()).manifests.eval(manifest));
    }

    public boolean mayMatch(DataFile file) {
        return (since == 0 || FileStamps.of(file).newest() > since)
                && (!filtered || testsOf(file.specId()).partitions.eval(file.partition()))
                && statistics.eval(withLaterColumns(file));
    }

    private DataFile withLaterColumns(DataFile file) {
        Metrics completed = laterColumns.statisticsOf(file);
        return completed == null ? file : asFile(completed);
    }

    public boolean mayMatch(RowGroupReader group) {
        return !filtered || statistics.eval(asFile(group));
    }

    /** Whether its statistics show that every row passes. */
    public boolean allMatch(RowGroupReader group) {
        return !filtered || !failing.eval(asFile(group));
    }

    public boolean allMatch(DataFile file) {
        return !filtered || !failing.eval(file);
    }

    private static DataFile asFile(RowGroupReader group) {
        return asFile(FileDetails.metrics(group.rowCount(), group.summaries()));
    }

    private static DataFile asFile(Metrics statistics) {
        return DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath("statistics")
                .withFormat(FileFormat.PARQUET)
                .withFileSizeInBytes(0)
                .withMetrics(statistics)
                .build();
    }
}
