package io.tidewater.api.schema;

/** A column, or a part of a nested one. Its id is unique in the schema and identifies it through schema changes. */
public record Field(int id, String name, Type type, boolean required) {
    /** A field that gets its id from {@link Schema#of}. */
    public static Field required(String name, Type type) {
        return new Field(0, name, type, true);
    }

    /** A field that may be null, and gets its id from {@link Schema#of}. */
    public static Field optional(String name, Type type) {
        return new Field(0, name, type, false);
    }

    public Field withName(String newName) {
        return new Field(id, newName, type, required);
    }

    public Field asOptional() {
        return new Field(id, name, type, false);
    }

    public Field withType(Type newType) {
        return new Field(id, name, newType, required);
    }

    @Override
    public String toString() {
        return Lexer.quoteName(name) + " " + SchemaSyntax.typeOf(this);
    }
}
