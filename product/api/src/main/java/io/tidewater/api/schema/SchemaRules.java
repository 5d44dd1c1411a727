package io.tidewater.api.schema;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Which schemas a table can have, and which may follow which. */
final class SchemaRules {
    /** Iceberg keeps the ids at the top of the range for its metadata columns. */
    private static final int MAX_ID = Integer.MAX_VALUE - 201;

    /** Spark takes these for Iceberg's metadata columns, and fails on a table's own, which could never be renamed. */
    private static final Set<String> RESERVED_NAMES =
            Set.of("_file", "_pos", "_deleted", "_spec_id", "_partition", "_row_id", "_last_updated_sequence_number");

    private final Set<Integer> ids = new HashSet<>();

    /** Iceberg indexes fields by dotted path, and Spark ignores case, so paths must differ by more than that. */
    private final Set<Path> paths = new TreeSet<>(
            Comparator.comparingLong(Path::hash).thenComparing(Path::toString, String.CASE_INSENSITIVE_ORDER));

    /**
     * A dotted path, with an FNV-1a hash that ignores case. It is spelt out only when needed, since the paths of a deep
     * schema are hundreds of times as long as the schema.
     */
    private record Path(@Nullable Path parent, String name, long hash) {
        static Path of(@Nullable Path parent, String name) {
            long hash = parent == null ? 0xcbf29ce484222325L : extend(parent.hash, '.');
            for (int at = 0; at < name.length(); at = name.offsetByCodePoints(at, 1)) {
                hash = extend(hash, name.codePointAt(at));
            }
            return new Path(parent, name, hash);
        }

        private static long extend(long hash, int character) {
            return (hash ^ Character.toLowerCase(Character.toUpperCase(character))) * 0x100000001b3L;
        }

        @Override
        public String toString() {
            return parent == null ? name : parent + "." + name;
        }
    }

    private SchemaRules() {}

    static void validate(Schema schema) {
        if (schema.fields().isEmpty()) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "a table needs at least one column");
        }
        new SchemaRules().check(null, schema.fields(), 0);
    }

    static void checkCount(int fields) {
        if (fields > Limits.MAX_COLUMNS) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a schema may have at most " + Limits.MAX_COLUMNS + " columns, nested fields included");
        }
    }

    static void checkDepth(int depth) {
        if (depth > Limits.MAX_NESTING) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED, "types may be nested at most " + Limits.MAX_NESTING + " deep");
        }
    }

    private void check(@Nullable Path parent, List<Field> fields, int depth) {
        checkDepth(depth);
        for (Field field : fields) {
            Path path = Path.of(parent, field.name());
            checkName(path);
            if (!paths.add(path)) {
                throw refuse(path, "appears twice (letter case does not tell names apart)");
            }
            if (field.id() < 1 || field.id() > MAX_ID || !ids.add(field.id())) {
                throw refuse(path, "has the id " + field.id() + ", but ids must be positive and unique");
            }
            checkCount(ids.size());
            if (field.type() instanceof Type.MapOf map && map.key().type().isNested()) {
                throw refuse(path, "is a map whose keys are nested; keys must be of a primitive type");
            }
            if (field.type().isNested()) {
                if (field.type().children().isEmpty()) {
                    throw refuse(path, "is a struct without fields, which Parquet cannot store");
                }
                check(path, field.type().children(), depth + 1);
            }
        }
    }

    private static void checkName(Path path) {
        String name = path.name();
        if (name.length() > Limits.MAX_COLUMN_NAME_LENGTH) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "column " + Lexer.show(path.toString()) + " has a name longer than " + Limits.MAX_COLUMN_NAME_LENGTH
                            + " characters");
        }
        if (name.isEmpty()) {
            throw refuse(path, "has an empty name");
        }
        if (path.parent() == null && RESERVED_NAMES.contains(name)) {
            throw refuse(path, "has a name that Iceberg reserves, so Spark could not read it: choose another");
        }
        if (name.codePoints().anyMatch(c -> Character.isISOControl(c) || Character.getType(c) == Character.SURROGATE)) {
            throw refuse(path, "has a control character or invalid Unicode in its name");
        }
    }

    static void checkEvolution(String prefix, List<Field> before, List<Field> after, int highestOldId) {
        for (int i = 0; i < before.size(); i++) {
            Field old = before.get(i);
            String path = prefix + old.name();
            if (i >= after.size()
                    || after.get(i).id() != old.id()
                    || !after.get(i).name().equals(old.name())) {
                throw refuse(path, "cannot be dropped, moved or renamed");
            }
            Field next = after.get(i);
            if (next.required() != old.required()) {
                throw refuse(
                        path,
                        "cannot change whether it may be null"
                                + (old.required() ? " in this way: use `tidewater table allow-null`" : ""));
            }
            if (old.type().isNested() && old.type().kind() == next.type().kind()) {
                checkEvolution(path + ".", old.type().children(), next.type().children(), highestOldId);
            } else if (!old.type().equals(next.type()) && !old.type().widensTo(next.type())) {
                throw refuse(
                        path,
                        "cannot change from " + old.type() + " to " + next.type()
                                + ": only int to long, float to double, and a decimal to a higher precision");
            }
        }
        for (Field added : after.subList(before.size(), after.size())) {
            if (added.required()) {
                throw refuse(prefix + added.name(), "must allow nulls, since existing rows have no value for it");
            }
            checkUnused(prefix + added.name(), added, highestOldId);
        }
    }

    private static void checkUnused(String path, Field field, int highestOldId) {
        if (field.id() <= highestOldId) {
            throw refuse(path, "is new, so its ids must be above " + highestOldId);
        }
        field.type().children().forEach(child -> checkUnused(path, child, highestOldId));
    }

    private static TidewaterException refuse(Path path, String reason) {
        return refuse(path.toString(), reason);
    }

    private static TidewaterException refuse(String path, String reason) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, "column " + Lexer.show(path) + " " + reason);
    }
}
