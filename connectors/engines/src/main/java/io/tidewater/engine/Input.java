package io.tidewater.engine;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.ColumnBuilder;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Type;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One of an engine's types, and how to read a value of it that is not null.
 *
 * @param <H> what holds the engine's values by position: a row, a struct or an array
 */
public sealed interface Input<H> {
    /** The type of a column that holds these values as they are. */
    Type type();

    interface Holders<H> {
        boolean isNull(H holder, int position);

        int size(H array);
    }

    interface Getter<H, V> {
        V get(H holder, int position);
    }

    interface Copier<H> {
        void copy(H holder, int position, ColumnBuilder column);
    }

    /**
     * A type that is not nested.
     *
     * @param value gives an object for the value rules
     * @param exact spares that object where the column has this very type
     */
    record Scalar<H>(
            Type type, Getter<H, Object> value, @Nullable Copier<H> exact) implements Input<H> {}

    record ListOf<H>(Input<H> element, Getter<H, H> elements) implements Input<H> {
        @Override
        public Type type() {
            return Type.list(element.type());
        }
    }

    record MapOf<H>(Input<H> key, Input<H> value, Getter<H, H> keys, Getter<H, H> values) implements Input<H> {
        @Override
        public Type type() {
            return Type.map(key.type(), value.type());
        }
    }

    record Struct<H>(List<Member<H>> members, Getter<H, H> struct) implements Input<H> {
        @Override
        public Type type() {
            return typeOf(members);
        }
    }

    record Member<H>(String name, int position, Input<H> input) {
        /** A type that is refused is refused under this name. */
        public static <H> Member<H> of(String name, int position, Supplier<Input<H>> input) {
            try {
                return new Member<>(name, position, input.get());
            } catch (BadRowException refused) {
                throw refused.within(name);
            }
        }
    }

    static <H> Type typeOf(List<Member<H>> members) {
        return new Type.Struct(members.stream()
                .map(member -> Field.optional(member.name(), member.input().type()))
                .toList());
    }

    static BadRowException unsupported(String type) {
        return new BadRowException("no column holds the type " + type + ", so cast it to another");
    }
}
