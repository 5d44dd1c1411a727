package io.tidewater.flink;

import io.tidewater.engine.Target;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ConfigOptions;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamSink;
import org.apache.flink.table.catalog.UniqueConstraint;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.ProviderContext;
import org.apache.flink.table.connector.sink.DataStreamSinkProvider;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.factories.DynamicTableSinkFactory;
import org.apache.flink.table.factories.FactoryUtil;
import org.apache.flink.table.types.logical.RowType;

/** {@code 'connector' = 'tidewater'} in Flink SQL. */
public final class TidewaterConnector implements DynamicTableSinkFactory {
    @Override
    public String factoryIdentifier() {
        return "tidewater";
    }

    @Override
    public Set<ConfigOption<?>> requiredOptions() {
        return Set.of();
    }

    @Override
    public Set<ConfigOption<?>> optionalOptions() {
        return Stream.concat(Target.OPTIONS.stream(), Stream.of(TidewaterSink.ALLOW_REWIND))
                .map(name -> ConfigOptions.key(name).stringType().noDefaultValue())
                .collect(Collectors.toSet());
    }

    @Override
    public DynamicTableSink createDynamicTableSink(Context context) {
        var options = new HashMap<>(context.getCatalogTable().getOptions());
        options.remove(FactoryUtil.CONNECTOR.key());
        var row = (RowType) context.getPhysicalRowDataType().getLogicalType();
        // A type that no column holds is refused before the job is submitted.
        var unused = FlinkRows.of(row);
        List<String> key = context.getCatalogTable()
                .getResolvedSchema()
                .getPrimaryKey()
                .map(UniqueConstraint::getColumns)
                .orElse(List.of());
        return new Inserts(options, row, key);
    }

    /** With a key it also takes updates and deletes. Running jobs of the last release hold a lambda that is known by this name. */
    private record Inserts(Map<String, String> options, RowType row, List<String> key)
            implements DynamicTableSink, DataStreamSinkProvider {
        @Override
        public ChangelogMode getChangelogMode(ChangelogMode requested) {
            return key.isEmpty() ? ChangelogMode.insertOnly() : ChangelogMode.upsert();
        }

        @Override
        public SinkRuntimeProvider getSinkRuntimeProvider(DynamicTableSink.Context context) {
            return this;
        }

        /** The planner gives uids only to compiled plans. */
        @Override
        public DataStreamSink<?> consumeDataStream(ProviderContext context, DataStream<RowData> stream) {
            Optional<String> uid = context.generateUid("tidewater");
            RowType type = row;
            DataStreamSink<RowData> sink = stream.sinkTo(
                            key.isEmpty()
                                    ? new TidewaterSink<RowData>(options, () -> FlinkRows.of(type), uid.isPresent())
                                    : upserts(options, type, List.copyOf(key), uid.isPresent()))
                    .name(asSummaryString())
                    .setParallelism(stream.getParallelism());
            uid.ifPresent(sink::uid);
            return sink;
        }

        private static TidewaterSink<RowData> upserts(
                Map<String, String> options, RowType type, List<String> key, boolean hasUid) {
            return new TidewaterSink<>(options, () -> Changes.of(type, key), hasUid);
        }

        @Override
        public DynamicTableSink copy() {
            return this;
        }

        @Override
        public String asSummaryString() {
            return "Tidewater " + options.get("table");
        }

        /** The options may hold a token. */
        @Override
        public String toString() {
            return asSummaryString();
        }
    }
}
