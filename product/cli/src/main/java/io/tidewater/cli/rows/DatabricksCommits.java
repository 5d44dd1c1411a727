package io.tidewater.cli.rows;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.api.wire.Wire;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Databricks writes parts in place, and leaves those of failed and overwritten jobs. Markers say which ones count. */
final class DatabricksCommits {
    private static final Pattern MARKER = Pattern.compile("_(started|committed)_\\d+");

    private DatabricksCommits() {}

    /** Those of a folder's {@code names} that its markers do not vouch for. Without markers there are none. */
    static Set<String> doubtfulAmong(Path folder, List<String> names) throws IOException {
        List<String> markers = names.stream().filter(MARKER.asMatchPredicate()).toList();
        if (markers.isEmpty()) {
            return Set.of();
        }
        var doubtful = new HashSet<>(names);
        var removed = new HashSet<String>();
        for (String marker : markers) {
            try {
                JsonNode commit = Wire.JSON.readTree(Files.readAllBytes(folder.resolve(marker)));
                commit.path("added").forEach(name -> doubtful.remove(name.asText()));
                commit.path("removed").forEach(name -> removed.add(name.asText()));
            } catch (JsonProcessingException _) {
                return Set.copyOf(names);
            }
        }
        doubtful.addAll(removed);
        return doubtful;
    }
}
