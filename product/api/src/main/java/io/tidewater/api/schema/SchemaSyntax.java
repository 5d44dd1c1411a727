package io.tidewater.api.schema;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Reads and writes column lists such as {@code id long not null, "page url" string, tags list<string>}. */
final class SchemaSyntax {
    private static final String TYPES = "boolean, int, long, float, double, decimal(p,s), date, timestamp, "
            + "timestamptz, string, binary, uuid, list<T>, map<K, V> or struct<name T, ...>";

    private final Lexer lexer;
    private int fieldsRead;

    private SchemaSyntax(Lexer lexer) {
        this.lexer = lexer;
    }

    static List<Field> parseFields(String text) {
        Lexer lexer = new Lexer("columns", text);
        List<Field> fields = new SchemaSyntax(lexer).fields(0);
        lexer.expectEnd("a comma or NOT NULL");
        return fields;
    }

    static Type parseType(String text) {
        Lexer lexer = new Lexer("type", text);
        Type type = new SchemaSyntax(lexer).type(0);
        lexer.expectEnd("nothing more");
        return type;
    }

    static String format(List<Field> fields) {
        return fields.stream().map(Field::toString).collect(Collectors.joining(", "));
    }

    static String typeOf(Field field) {
        return field.type() + (field.required() ? " not null" : "");
    }

    private List<Field> fields(int depth) {
        List<Field> fields = new ArrayList<>();
        do {
            String name = lexer.name("a column name");
            lexer.accept(":");
            fields.add(field(name, depth));
        } while (lexer.accept(","));
        return fields;
    }

    private Field field(String name, int depth) {
        SchemaRules.checkCount(++fieldsRead);
        Type type = type(depth);
        boolean required = lexer.acceptKeyword("not");
        if (!lexer.acceptKeyword("null") && required) {
            throw lexer.expected("NULL");
        }
        return new Field(0, name, type, required);
    }

    private Type type(int depth) {
        SchemaRules.checkDepth(depth);
        int start = lexer.position();
        String word = lexer.word("a type");
        return switch (word.toLowerCase(Locale.ROOT)) {
            case "boolean", "bool" -> Type.BOOLEAN;
            case "int", "integer" -> Type.INT;
            case "long", "bigint" -> Type.LONG;
            case "float" -> Type.FLOAT;
            case "double" -> Type.DOUBLE;
            case "date" -> Type.DATE;
            case "timestamp" -> Type.TIMESTAMP;
            case "timestamptz" -> Type.TIMESTAMPTZ;
            case "string", "text", "varchar" -> Type.STRING;
            case "binary" -> Type.BINARY;
            case "uuid" -> Type.UUID;
            case "decimal", "numeric" -> decimal();
            case "list", "array" -> close(new Type.ListOf(open().field("element", depth + 1)));
            case "map" -> close(open().map(depth + 1));
            case "struct" -> close(new Type.Struct(open().fields(depth + 1)));
            default -> throw lexer.errorAt(start, Lexer.show(word) + " is not a type: use " + TYPES);
        };
    }

    private Type decimal() {
        lexer.expect("(");
        int precision = lexer.smallInteger("a precision");
        int scale = lexer.accept(",") ? lexer.smallInteger("a scale") : 0;
        lexer.expect(")");
        return Type.decimal(precision, scale);
    }

    private Type map(int depth) {
        Field key = field("key", depth);
        lexer.expect(",");
        return new Type.MapOf(key, field("value", depth));
    }

    private SchemaSyntax open() {
        lexer.expect("<");
        return this;
    }

    private Type close(Type type) {
        lexer.expect(">");
        return type;
    }
}
