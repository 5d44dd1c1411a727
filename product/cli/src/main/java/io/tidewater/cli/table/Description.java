package io.tidewater.cli.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidewater.api.table.Activity;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.Retention;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply;
import io.tidewater.cli.terminal.TextTable;
import io.tidewater.cli.terminal.Units;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table as the commands show it. */
@JsonInclude(JsonInclude.Include.ALWAYS)
record Description(
        TableName table,
        String tableId,
        int tablets,
        List<String> partitionBy,
        List<String> sortBy,
        boolean gainsColumns,
        @Nullable Boolean publishesEveryMerge,
        Retention.@Nullable ByName retention,
        @JsonInclude(JsonInclude.Include.NON_NULL) PrimaryKey.@Nullable ByName primaryKey,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long keepDeletesMillis,
        int schemaId,
        List<Column> columns,
        @Nullable Long snapshotId,
        String metadataLocation,
        @JsonInclude(JsonInclude.Include.NON_NULL) Reply.@Nullable Stats stats) {

    record Column(int id, String name, String type, boolean required) {}

    static Description of(Reply.Table reply) {
        return of(reply, null);
    }

    static Description of(Reply.Table reply, Reply.@Nullable Stats stats) {
        TableDefinition table = reply.definition();
        return new Description(
                table.name(),
                table.id(),
                table.tablets(),
                table.partitionBy(),
                table.rules().sorting().textIn(table.schema()),
                table.rules().gainsColumns(),
                table.rules().publishesEveryMerge(),
                table.rules().retention() == null
                        ? null
                        : table.rules().retention().namedIn(table.schema()),
                table.keyByName(),
                table.primaryKey() == null || table.primaryKey().keepFirst()
                        ? null
                        : table.rules().keepDeletes().toMillis(),
                table.schemaId(),
                table.schema().fields().stream()
                        .map(field -> new Column(
                                field.id(), field.name(), field.type().toString(), field.required()))
                        .toList(),
                reply.receipt().snapshotId(),
                reply.receipt().metadataLocation(),
                stats);
    }

    TextTable columnList() {
        var list = new TextTable().row("COLUMN", "TYPE");
        columns.forEach(column -> list.row(column.name(), column.type() + (column.required() ? " not null" : "")));
        return list;
    }

    @Override
    public String toString() {
        TextTable facts = new TextTable()
                .row("table", table)
                .row("id", tableId)
                .row("tablets", tablets)
                .row("partitioned by", partitionBy.isEmpty() ? "-" : String.join(", ", partitionBy))
                .row("sorted by", sortBy.isEmpty() ? "-" : String.join(", ", sortBy))
                .row("gains columns", gainsColumns ? "yes" : "no")
                .row("retention", RetentionFlags.textOf(retention))
                .row("versions", PublishEveryMergeCommand.textOf(publishesEveryMerge))
                .row("snapshot", snapshotId == null ? "-" : snapshotId)
                .row("metadata", metadataLocation);
        if (primaryKey != null) {
            facts.row("key", primaryKey);
        }
        if (keepDeletesMillis != null) {
            facts.row("keeps deletes", RetentionFlags.inWords(keepDeletesMillis));
        }
        if (stats != null) {
            addTo(facts, stats);
        }
        return facts + "\n\n" + columnList();
    }

    private static void addTo(TextTable facts, Reply.Stats stats) {
        Activity now = stats.activity();
        facts.row("rows", Units.number(stats.rows()))
                .row("bytes", Units.size(stats.bytes()))
                .row("files", Units.number(stats.files()))
                .row(
                        "rate",
                        Units.rate(now.rowsPerSecond()) + " rows/s, "
                                + Units.size((long) Math.ceil(now.bytesPerSecond())) + "/s")
                .row("last write", now.lastWriteMillis() == null ? "-" : Units.instant(now.lastWriteMillis()))
                .row(
                        "freshness",
                        now.pendingRows() == 0
                                ? "the base table has every row"
                                : "the base table is " + Units.duration(Duration.ofMillis(now.behindMillis()))
                                        + " behind, and lacks " + Units.number(now.pendingRows()) + " of the rows ("
                                        + Units.size(now.pendingBytes()) + ")");
    }
}
