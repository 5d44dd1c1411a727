package io.tidewater.engine;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.ColumnBuilder;
import io.tidewater.api.rows.ColumnNames;
import io.tidewater.api.rows.NewColumns;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.rows.RowBatchBuilder;
import io.tidewater.api.rows.ValueRules;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.client.stream.FormerNames;
import io.tidewater.engine.Input.Copier;
import io.tidewater.engine.Input.Getter;
import io.tidewater.engine.Input.Holders;
import io.tidewater.engine.Input.Member;
import java.util.ArrayList;
import java.util.List;

/** Rows whose types the engine states. Names and types are matched to the table's once, before the first row. */
public final class TypedRows<H> implements Rows<H> {
    private final Holders<H> holders;
    private final RowBatchBuilder builder;
    private final List<Source<H>> sources;

    /** Where in a row or a struct one field's values are. */
    private record Source<H>(int position, Copier<H> copier) {}

    private TypedRows(Holders<H> holders, List<Member<H>> columns, FormerNames names) {
        Schema schema = names.schema();
        this.holders = holders;
        this.builder = RowBatch.builder(schema, names.rounding());
        this.sources = match(columns, schema.fields());
    }

    public static <H> Factory<H> factory(Holders<H> holders, List<Member<H>> columns) {
        return (table, names, bring) -> {
            var found = new NewColumns(names.schema());
            found.declare(Input.typeOf(renamed(columns, names.top(), names)));
            FormerNames latest = found.result().map(bring).orElse(names);
            return new TypedRows<>(holders, renamed(columns, latest.top(), latest), latest);
        };
    }

    private static <H> List<Member<H>> renamed(List<Member<H>> members, Field parent, FormerNames names) {
        return names.isEmpty()
                ? members
                : members.stream()
                        .filter(member -> !names.wasDropped(parent, member.name()))
                        .map(member -> names.find(parent, member.name())
                                .map(field -> new Member<>(
                                        field.name(), member.position(), renamed(member.input(), field, names)))
                                .orElse(member))
                        .toList();
    }

    private static <H> Input<H> renamed(Input<H> input, Field field, FormerNames names) {
        if (input instanceof Input.Struct<H> struct && field.type() instanceof Type.Struct) {
            return new Input.Struct<>(renamed(struct.members(), field, names), struct.struct());
        } else if (input instanceof Input.ListOf<H> list && field.type() instanceof Type.ListOf type) {
            return new Input.ListOf<>(renamed(list.element(), type.element(), names), list.elements());
        } else if (input instanceof Input.MapOf<H> map && field.type() instanceof Type.MapOf type) {
            return new Input.MapOf<>(
                    renamed(map.key(), type.key(), names),
                    renamed(map.value(), type.value(), names),
                    map.keys(),
                    map.values());
        }
        return input;
    }

    @Override
    public void add(H row) {
        for (int i = 0; i < sources.size(); i++) {
            Source<H> source = sources.get(i);
            copy(source.copier(), row, source.position(), builder.column(i));
        }
    }

    @Override
    public RowBatchBuilder builder() {
        return builder;
    }

    private void copy(Copier<H> copier, H holder, int position, ColumnBuilder column) {
        try {
            if (position >= 0 && !holders.isNull(holder, position)) {
                copier.copy(holder, position, column);
            } else if (column.field().required()) {
                throw BadRowException.nullInRequired();
            } else {
                column.appendNull();
            }
        } catch (BadRowException bad) {
            throw bad.within(column.field().name());
        }
    }

    private List<Source<H>> match(List<Member<H>> members, List<Field> fields) {
        int[] found = new ColumnNames(fields)
                .positionsIn(members.stream().map(Member::name).toList());
        var matched = new ArrayList<Source<H>>();
        for (int i = 0; i < found.length; i++) {
            if (found[i] < 0) {
                matched.add(new Source<>(-1, (holder, position, column) -> column.appendNull()));
            } else {
                Member<H> member = members.get(found[i]);
                matched.add(new Source<>(member.position(), copier(member.input(), fields.get(i))));
            }
        }
        return matched;
    }

    private Copier<H> copier(Input<H> input, Field field) {
        try {
            return copier(input, field.type());
        } catch (BadRowException bad) {
            throw bad.within(field.name());
        }
    }

    private Copier<H> copier(Input<H> input, Type type) {
        List<Field> children = type.children();
        if (input instanceof Input.Scalar<H> scalar
                && ValueRules.takes(type.kind(), scalar.type().kind())) {
            Copier<H> exact = scalar.exact();
            return exact != null && scalar.type().equals(type)
                    ? exact
                    : (holder, position, column) ->
                            column.append(ValueRules.unlessACode(scalar.value().get(holder, position), type));
        } else if (input instanceof Input.ListOf<H> list && type.kind() == Type.Kind.LIST) {
            return arrays(List.of(list.elements()), List.of(copier(list.element(), children.get(0))));
        } else if (input instanceof Input.MapOf<H> map && type.kind() == Type.Kind.MAP) {
            return arrays(
                    List.of(map.keys(), map.values()),
                    List.of(copier(map.key(), children.get(0)), copier(map.value(), children.get(1))));
        } else if (input instanceof Input.Struct<H> struct && type.kind() == Type.Kind.STRUCT) {
            return struct(struct.struct(), match(struct.members(), children));
        }
        throw new BadRowException("expected " + type + ", found " + input.type());
    }

    /** A list has one array, and a map two. */
    private Copier<H> arrays(List<Getter<H, H>> arrays, List<Copier<H>> copiers) {
        return (holder, position, column) -> {
            for (int child = 0; child < arrays.size(); child++) {
                H array = arrays.get(child).get(holder, position);
                Copier<H> copier = copiers.get(child);
                ColumnBuilder items = column.child(child);
                for (int i = 0, size = holders.size(array); i < size; i++) {
                    copy(copier, array, i, items);
                }
            }
            column.endValue();
        };
    }

    private Copier<H> struct(Getter<H, H> getter, List<Source<H>> fields) {
        return (holder, position, column) -> {
            H struct = getter.get(holder, position);
            for (int i = 0; i < fields.size(); i++) {
                copy(fields.get(i).copier(), struct, fields.get(i).position(), column.child(i));
            }
            column.endValue();
        };
    }
}
