package io.tidewater.formats.batch;

import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Arrow's extension types give a meaning to a plain column, in Arrow files and in Parquet's footers. Most are read as that
 * column, as Arrow asks. These are not, since its values alone would mean something else.
 */
public final class Extensions {
    public static final String KEY = "ARROW:extension:name";

    private static final Map<String, String> MISLEADING = Map.of(
            "pandas.period", "a pandas period",
            "pandas.interval", "a pandas interval",
            "arrow.opaque", "a type of its writer's own (arrow.opaque)",
            "arrow.bool8", "a boolean in eight bits (arrow.bool8)",
            "arrow.parquet.variant", "a variant",
            "parquet.variant", "a variant");

    private Extensions() {}

    /** What a column of this extension holds, if no table can. */
    public static Optional<String> misleading(@Nullable String name) {
        return name == null ? Optional.empty() : Optional.ofNullable(MISLEADING.get(name));
    }
}
