package io.tidewater.api.schema;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.List;
import java.util.Locale;

/** A column's type. Each is the Iceberg type of the same name, and {@code toString} gives its schema syntax. */
public sealed interface Type {
    Type BOOLEAN = new Simple(Kind.BOOLEAN);
    Type INT = new Simple(Kind.INT);
    Type LONG = new Simple(Kind.LONG);
    Type FLOAT = new Simple(Kind.FLOAT);
    Type DOUBLE = new Simple(Kind.DOUBLE);
    Type DATE = new Simple(Kind.DATE);
    Type TIMESTAMP = new Simple(Kind.TIMESTAMP);
    Type TIMESTAMPTZ = new Simple(Kind.TIMESTAMPTZ);
    Type STRING = new Simple(Kind.STRING);
    Type BINARY = new Simple(Kind.BINARY);
    Type UUID = new Simple(Kind.UUID);

    /** A type without its parameters, to switch on. */
    enum Kind {
        BOOLEAN,
        INT,
        LONG,
        FLOAT,
        DOUBLE,
        DECIMAL,
        DATE,
        TIMESTAMP,
        TIMESTAMPTZ,
        STRING,
        BINARY,
        UUID,
        LIST,
        MAP,
        STRUCT
    }

    Kind kind();

    /** A list's element, a map's key and value, or a struct's fields. */
    List<Field> children();

    /** The same kind of type around other children. */
    Type withChildren(List<Field> children);

    boolean isNested();

    /** Whether a column may change from this type to another: int to long, float to double, or more decimal digits. */
    boolean widensTo(Type wider);

    /** Reads a type such as {@code list<string>}. Nested fields get their ids when the type joins a schema. */
    static Type parse(String text) {
        return SchemaSyntax.parseType(text);
    }

    static Decimal decimal(int precision, int scale) {
        return new Decimal(precision, scale);
    }

    static ListOf list(Type element) {
        return new ListOf(Field.optional("element", element));
    }

    static MapOf map(Type key, Type value) {
        return new MapOf(Field.required("key", key), Field.optional("value", value));
    }

    static Struct struct(Field... fields) {
        return new Struct(List.of(fields));
    }

    sealed interface Primitive extends Type {
        @Override
        default List<Field> children() {
            return List.of();
        }

        @Override
        default Type withChildren(List<Field> children) {
            return this;
        }

        @Override
        default boolean isNested() {
            return false;
        }

        @Override
        default boolean widensTo(Type wider) {
            if (this instanceof Decimal from && wider instanceof Decimal to) {
                return from.scale() == to.scale() && from.precision() < to.precision();
            }
            return (kind() == Kind.INT && wider.kind() == Kind.LONG)
                    || (kind() == Kind.FLOAT && wider.kind() == Kind.DOUBLE);
        }
    }

    sealed interface Nested extends Type {
        @Override
        default boolean isNested() {
            return true;
        }

        @Override
        default boolean widensTo(Type wider) {
            return false;
        }
    }

    /** A type without parameters. Dates count days from 1970, and timestamps microseconds. */
    record Simple(Kind kind) implements Primitive {
        @Override
        public String toString() {
            return kind.name().toLowerCase(Locale.ROOT);
        }
    }

    record Decimal(int precision, int scale) implements Primitive {
        public static final int MAX_PRECISION = 38;

        public Decimal {
            if (precision < 1 || precision > MAX_PRECISION || scale < 0 || scale > precision) {
                throw new TidewaterException(
                        ErrorCode.BAD_REQUEST,
                        "decimal(" + precision + "," + scale + ") is not a type: the precision is 1 to " + MAX_PRECISION
                                + ", and the scale 0 to the precision");
            }
        }

        /** Whether every unscaled value fits in a long. */
        public boolean fitsLong() {
            return precision <= 18;
        }

        @Override
        public Kind kind() {
            return Kind.DECIMAL;
        }

        @Override
        public String toString() {
            return "decimal(" + precision + "," + scale + ")";
        }
    }

    record ListOf(Field element) implements Nested {
        public ListOf {
            element = element.withName("element");
        }

        @Override
        public Kind kind() {
            return Kind.LIST;
        }

        @Override
        public List<Field> children() {
            return List.of(element);
        }

        @Override
        public Type withChildren(List<Field> children) {
            return new ListOf(children.get(0));
        }

        @Override
        public String toString() {
            return "list<" + SchemaSyntax.typeOf(element) + ">";
        }
    }

    record MapOf(Field key, Field value) implements Nested {
        public MapOf {
            key = new Field(key.id(), "key", key.type(), true);
            value = value.withName("value");
        }

        @Override
        public Kind kind() {
            return Kind.MAP;
        }

        @Override
        public List<Field> children() {
            return List.of(key, value);
        }

        @Override
        public Type withChildren(List<Field> children) {
            return new MapOf(children.get(0), children.get(1));
        }

        @Override
        public String toString() {
            return "map<" + key.type() + ", " + SchemaSyntax.typeOf(value) + ">";
        }
    }

    record Struct(List<Field> fields) implements Nested {
        public Struct {
            fields = List.copyOf(fields);
        }

        @Override
        public Kind kind() {
            return Kind.STRUCT;
        }

        @Override
        public List<Field> children() {
            return fields;
        }

        @Override
        public Type withChildren(List<Field> children) {
            return new Struct(children);
        }

        @Override
        public String toString() {
            return "struct<" + SchemaSyntax.format(fields) + ">";
        }
    }
}
