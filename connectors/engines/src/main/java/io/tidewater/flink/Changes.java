package io.tidewater.flink;

import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.schema.Field;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.client.stream.FormerNames;
import io.tidewater.engine.Rows;
import io.tidewater.engine.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.utils.JoinedRowData;
import org.apache.flink.table.types.logical.BooleanType;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;

/**
 * Reads the upsert changelog of a Flink table that declares a primary key. The planner gives all of a key's changes to one subtask,
 * in order, so the last one that is stored is the one that should stand.
 *
 * @param toRow gives the row to store for a change
 */
record Changes(Rows<Object> rows, UnaryOperator<RowData> toRow) implements Rows<RowData> {
    private static final RowData NOT_DELETED = new GenericRowData(1);

    /** A table that cannot take changes still takes inserts, since the job may have nothing else. */
    static Factory<RowData> of(RowType type, List<String> key) {
        return (table, names, bring) -> {
            PrimaryKey own = table.primaryKey();
            if (own != null && !Set.copyOf(own.fieldIds()).equals(idsOf(key, names))) {
                throw Target.refusal("the job declares the key " + String.join(", ", key) + ", but " + table.name()
                        + " has the key " + own.namedIn(table.schema()));
            }
            if (own == null
                    || own.keepFirst()
                    || own.versionFieldId() != null
                    || type.getFieldNames().contains(PrimaryKey.DELETE_COLUMN)) {
                return new Changes(FlinkRows.of(type).open(table, names, bring), row -> onlyInsert(row, table));
            }
            var fields = new ArrayList<>(type.getFields());
            fields.add(new RowType.RowField(PrimaryKey.DELETE_COLUMN, new BooleanType()));
            return new Changes(FlinkRows.of(new RowType(fields)).open(table, names, bring), marking(type, key));
        };
    }

    private static Set<Integer> idsOf(List<String> key, FormerNames names) {
        return key.stream()
                .map(name -> names.find(names.top(), name).map(Field::id).orElse(0))
                .collect(Collectors.toSet());
    }

    private static RowData onlyInsert(RowData row, TableDefinition table) {
        if (row.getRowKind() != RowKind.INSERT) {
            throw Target.refusal("the job updates or deletes rows, so " + table.name() + " needs a key under which the"
                    + " last row stands, and the job must not name the column " + PrimaryKey.DELETE_COLUMN);
        }
        return row;
    }

    /** A delete keeps only its key. */
    private static UnaryOperator<RowData> marking(RowType type, List<String> key) {
        int[] positions = key.stream().mapToInt(type::getFieldIndex).toArray();
        List<RowData.FieldGetter> getters = key.stream()
                .map(type::getFieldIndex)
                .map(at -> RowData.createFieldGetter(type.getTypeAt(at), at))
                .toList();
        var joined = new JoinedRowData();
        return row -> {
            if (row.getRowKind() == RowKind.INSERT || row.getRowKind() == RowKind.UPDATE_AFTER) {
                return joined.replace(row, NOT_DELETED);
            }
            var marker = new GenericRowData(type.getFieldCount() + 1);
            for (int i = 0; i < positions.length; i++) {
                marker.setField(positions[i], getters.get(i).getFieldOrNull(row));
            }
            marker.setField(type.getFieldCount(), true);
            return marker;
        };
    }

    @Override
    public void add(RowData change) {
        rows.add(toRow.apply(change));
    }

    @Override
    public RowBatchBuilder builder() {
        return rows.builder();
    }
}
