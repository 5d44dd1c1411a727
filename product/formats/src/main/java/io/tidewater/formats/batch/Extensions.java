package io.tidewater.formats.batch;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;

/**
 * Arrow's extension types give a meaning to a plain column, in Arrow files and in Parquet's footers. Most are read as that
 * column, as Arrow asks. These are not, since its values alone would mean something else. Nor are bytes, which mean nothing alone.
 */
public final class Extensions {
    public static final String KEY = "ARROW:extension:name";

    public static final String UUID = "arrow.uuid";

    private static final Set<Byte> BYTES = Set.of(Type.Binary, Type.LargeBinary, Type.BinaryView, Type.FixedSizeBinary);

    private static final Map<String, String> MISLEADING = Map.of(
            "pandas.period", "a pandas period",
            "pandas.interval", "a pandas interval",
            "arrow.opaque", "a type of its writer's own (arrow.opaque)",
            "arrow.bool8", "a boolean in eight bits (arrow.bool8)",
            "arrow.parquet.variant", "a variant",
            "parquet.variant", "a variant");

    private Extensions() {}

    /** What a field of this extension holds, if no table can. */
    public static Optional<String> misleading(@Nullable String name, Field field) {
        if (name == null || name.isEmpty() || name.equals(UUID)) {
            return Optional.empty();
        }
        return Optional.ofNullable(MISLEADING.get(name))
                .or(() -> BYTES.contains(field.typeType()) ? Optional.of("of the type " + name) : Optional.empty());
    }
}
