package io.tidewater.spark;

import io.tidewater.engine.OpenNames;
import io.tidewater.engine.Target;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.spark.sql.connector.catalog.SessionConfigSupport;
import org.apache.spark.sql.connector.catalog.SupportsWrite;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.expressions.Transform;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.sources.DataSourceRegister;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** {@code format("tidewater")}, for {@code write} and {@code writeStream}. */
public final class TidewaterFormat implements DataSourceRegister, SessionConfigSupport {
    /** Spark passes on the options that are meant for itself. */
    private static final Set<String> SPARKS_OWN = Set.of(EpochCommits.FOLDER, EpochCommits.QUERY_NAME);

    @Override
    public String shortName() {
        return "tidewater";
    }

    /** Options may be set for a whole session, as {@code spark.datasource.tidewater.url}. */
    @Override
    public String keyPrefix() {
        return "tidewater";
    }

    @Override
    public boolean supportsExternalMetadata() {
        return true;
    }

    @Override
    public StructType inferSchema(CaseInsensitiveStringMap options) {
        throw Target.refusal("the format tidewater only writes. Read tables through the Iceberg catalog");
    }

    @Override
    public Table getTable(StructType schema, Transform[] partitioning, Map<String, String> given) {
        if (partitioning.length > 0) {
            throw Target.refusal("leave out partitionBy, since the table has its own partitioning");
        }
        var options = new HashMap<>(new CaseInsensitiveStringMap(given));
        String path = options.remove("path");
        if (path != null && options.put("table", path) != null) {
            throw Target.refusal("name the table either as the path or with the option table");
        }
        var own = new HashMap<>(options);
        own.keySet().removeAll(SPARKS_OWN);
        var known = new ArrayList<>(Once.OPTIONS);
        known.addAll(List.of(SparkWrite.REPLACE, EpochCommits.ACCEPT_EPOCH));
        Target target = Target.of(own, known);
        // Spark prints what holds these in its plans and errors.
        options.remove("token");
        return new Destination(target, new AtomicReference<>(), schema, options);
    }

    /** It shows Spark the frame's own columns, and matches them to the table's itself. */
    private record Destination(
            Target target, AtomicReference<OpenNames> names, StructType frame, Map<String, String> options)
            implements SupportsWrite {
        @Override
        public String name() {
            return target.table();
        }

        @Override
        @SuppressWarnings("deprecation") // Spark derives its replacement from it.
        public StructType schema() {
            return frame;
        }

        @Override
        public Set<TableCapability> capabilities() {
            return Set.of(
                    TableCapability.BATCH_WRITE,
                    TableCapability.STREAMING_WRITE,
                    TableCapability.TRUNCATE,
                    TableCapability.ACCEPT_ANY_SCHEMA);
        }

        @Override
        public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
            return new SparkWrite(target, names, info, options, false);
        }

        @Override
        public String toString() {
            return name();
        }
    }
}
