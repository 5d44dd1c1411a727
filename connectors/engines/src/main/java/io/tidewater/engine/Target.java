package io.tidewater.engine;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.client.Tidewater;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table, and how to reach it. Without a token or a CA file, each process goes by its own {@code TIDEWATER_*} variables. */
public record Target(
        String url,
        String table,
        @Nullable String token,
        @Nullable String caFile) implements Serializable {
    public static final List<String> OPTIONS = List.of("url", "table", "token", "ca-file");

    /** Refuses any option that is neither one of {@link #OPTIONS} nor of {@code others}. */
    public static Target of(Map<String, String> options, Collection<String> others) {
        List<String> known = Stream.concat(OPTIONS.stream(), others.stream()).toList();
        for (String name : options.keySet()) {
            if (!known.contains(name)) {
                throw refusal("there is no option \"" + name + "\". The options are " + String.join(", ", known));
            }
        }
        String url = options.getOrDefault("url", System.getenv("TIDEWATER_URL"));
        if (url == null || url.isBlank()) {
            throw refusal("name any of the nodes with the option url, or with TIDEWATER_URL");
        }
        String table = options.get("table");
        if (table == null) {
            throw refusal("name a table with the option table");
        }
        return new Target(url, TableName.parse(table).toString(), options.get("token"), options.get("ca-file"));
    }

    public static TidewaterException refusal(String why) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, why);
    }

    /** Gives the table, unless it has only the name of the one with this id. */
    public static TableDefinition requireId(String id, TableDefinition table) {
        if (!table.id().equals(id)) {
            throw new TidewaterException(
                    ErrorCode.NO_SUCH_TABLE, "these rows were written for an earlier table called " + table.name());
        }
        return table;
    }

    public Tidewater connect() {
        Tidewater.Builder client = Tidewater.builder(url).abandonWritersAtEnd();
        if (token != null) {
            client.token(token.strip());
        }
        if (caFile != null) {
            client.caFile(Path.of(caFile));
        }
        return client.build();
    }

    /** Engines print it in plans and logs, so it leaves the token out. */
    @Override
    public String toString() {
        return table;
    }
}
