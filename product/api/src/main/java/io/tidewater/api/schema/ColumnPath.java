package io.tidewater.api.schema;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * Names a field at any depth, as in {@code context.locale}. A name with a dot in it is quoted. On the way through a list
 * or a map, {@code element} or {@code value} may be left out.
 */
record ColumnPath(List<String> parents, String name) {
    private static final Pattern UNQUOTED = Pattern.compile("[^.]+");

    static ColumnPath parse(String text) {
        var lexer = new Lexer("column", text);
        var names = new ArrayList<String>();
        do {
            String bare = text.startsWith("\"", lexer.position()) || text.startsWith("`", lexer.position())
                    ? null
                    : lexer.accept(UNQUOTED);
            names.add(bare == null ? lexer.name("a name (quote one that has a dot in it)") : bare.strip());
        } while (lexer.accept("."));
        lexer.expectEnd("a dot");
        return new ColumnPath(names.subList(0, names.size() - 1), names.get(names.size() - 1));
    }

    /** The columns with this field added to the end of its struct. */
    List<Field> add(List<Field> columns, Field added) {
        return change(columns, parents, parent -> withField(parent, added));
    }

    /** The columns with this field's type replaced. */
    List<Field> retype(List<Field> columns, Type type) {
        var names = new ArrayList<>(parents);
        names.add(name);
        return change(columns, names, old -> type);
    }

    Field find(List<Field> columns) {
        Field field = Field.optional("", new Type.Struct(columns));
        for (String parent : parents) {
            field = childOf(field.type(), parent);
        }
        return childOf(field.type(), name);
    }

    /** The columns with what {@code how} makes of this field in its place. */
    List<Field> replace(List<Field> columns, Function<Field, List<Field>> how) {
        return replace(new Type.Struct(columns), find(columns), how).children();
    }

    private Type replace(Type parent, Field target, Function<Field, List<Field>> how) {
        var children = new ArrayList<Field>();
        for (Field child : parent.children()) {
            if (child.id() != target.id()) {
                children.add(child.withType(replace(child.type(), target, how)));
            } else if (isCollection(parent)) {
                throw new TidewaterException(
                        ErrorCode.BAD_REQUEST,
                        "the " + child.name() + " of a list or a map cannot be renamed or dropped");
            } else {
                children.addAll(how.apply(child));
            }
        }
        if (children.isEmpty() && parent.isNested() && !parents.isEmpty()) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    Lexer.show(name) + " is the only field of its struct: drop the whole struct");
        }
        return parent.withChildren(children);
    }

    private Field childOf(Type type, String wanted) {
        int at = new Schema(type.children()).indexOf(wanted);
        if (at >= 0) {
            return type.children().get(at);
        }
        if (isCollection(type)) {
            return childOf(type.children().get(type.children().size() - 1).type(), wanted);
        }
        throw lacks(type, wanted);
    }

    private List<Field> change(List<Field> columns, List<String> names, UnaryOperator<Type> how) {
        return change(new Type.Struct(columns), names, how).children();
    }

    private Type change(Type type, List<String> names, UnaryOperator<Type> how) {
        if (names.isEmpty()) {
            return how.apply(type);
        }
        int at = new Schema(type.children()).indexOf(names.get(0));
        if (at >= 0) {
            return withChild(type, at, child -> change(child, names.subList(1, names.size()), how));
        }
        if (isCollection(type)) {
            return withChild(type, type.children().size() - 1, child -> change(child, names, how));
        }
        throw lacks(type, names.get(0));
    }

    private TidewaterException lacks(Type type, String wanted) {
        return refuse(
                type.isNested()
                        ? "no column " + Lexer.show(wanted) + ": the columns are " + Schema.listNames(type.children())
                        : "a " + type + " has no field " + Lexer.show(wanted));
    }

    private Type withField(Type parent, Field added) {
        if (isCollection(parent)) {
            return withChild(parent, parent.children().size() - 1, child -> withField(child, added));
        }
        if (!parent.isNested()) {
            throw refuse("a " + parent + " cannot be given the field " + Lexer.show(name));
        }
        var fields = new ArrayList<>(parent.children());
        fields.add(added);
        return parent.withChildren(fields);
    }

    private static Type withChild(Type type, int at, UnaryOperator<Type> how) {
        var children = new ArrayList<>(type.children());
        children.set(at, children.get(at).withType(how.apply(children.get(at).type())));
        return type.withChildren(children);
    }

    private static boolean isCollection(Type type) {
        return type instanceof Type.ListOf || type instanceof Type.MapOf;
    }

    private TidewaterException refuse(String reason) {
        String hint = parents.isEmpty() ? "" : ". If the dot is part of a name, put the name in double quotes";
        return new TidewaterException(ErrorCode.BAD_REQUEST, reason + hint);
    }
}
