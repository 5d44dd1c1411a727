package io.tidewater.cli.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Reply;
import io.tidewater.cli.terminal.TextTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table as the commands show it. */
@JsonInclude(JsonInclude.Include.ALWAYS)
record Description(
        TableName table,
        String tableId,
        int tablets,
        List<String> partitionBy,
        int schemaId,
        List<Column> columns,
        @Nullable Long snapshotId,
        String metadataLocation) {

    record Column(int id, String name, String type, boolean required) {}

    static Description of(Reply.Table reply) {
        TableDefinition table = reply.definition();
        return new Description(
                table.name(),
                table.id(),
                table.tablets(),
                table.partitionBy(),
                table.schemaId(),
                table.schema().fields().stream()
                        .map(field -> new Column(
                                field.id(), field.name(), field.type().toString(), field.required()))
                        .toList(),
                reply.receipt().snapshotId(),
                reply.receipt().metadataLocation());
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
                .row("snapshot", snapshotId == null ? "-" : snapshotId)
                .row("metadata", metadataLocation);
        return facts + "\n\n" + columnList();
    }
}
