package io.tidewater.cli.catalog;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Type;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.store.s3.S3Endpoint;
import io.tidewater.store.s3.SignInServices;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.glue.GlueClient;
import software.amazon.awssdk.services.glue.model.AlreadyExistsException;
import software.amazon.awssdk.services.glue.model.Column;
import software.amazon.awssdk.services.glue.model.ConcurrentModificationException;
import software.amazon.awssdk.services.glue.model.EntityNotFoundException;
import software.amazon.awssdk.services.glue.model.GlueException;
import software.amazon.awssdk.services.glue.model.Table;
import software.amazon.awssdk.services.glue.model.TableInput;

/** AWS Glue's catalog, in which an Iceberg table is an entry that names a metadata file. No call here touches a file. Thread-safe. */
record Glue(GlueClient client) implements AutoCloseable {
    /** Marks an entry as Tidewater's. Its value is the table's name, whose case Glue does not keep. */
    private static final String OWNER = "tidewater.table";

    private static final String METADATA_LOCATION = "metadata_location";
    private static final Pattern URL = Pattern.compile("https?://([\\w.-]+|\\[[\\p{XDigit}:]+])(:\\d{1,5})?/?");

    /** An entry is not as it was read, and nothing has been changed. */
    static final class Overtaken extends RuntimeException {
        private static final long serialVersionUID = 1;

        Overtaken(GlueException refusal) {
            super(refusal);
        }
    }

    record Entry(Table read) {
        String name() {
            return read.name();
        }

        /** Null if somebody else has registered it. */
        @Nullable
        TableName table() {
            String name = read.parameters().get(OWNER);
            return name != null && TableName.isValid(name) ? TableName.parse(name) : null;
        }

        @Nullable
        String metadataLocation() {
            return read.parameters().get(METADATA_LOCATION);
        }
    }

    /** Gives null for AWS's own. The keys of a store elsewhere are not tried on AWS unless somebody asks for that. */
    static @Nullable URI endpointFor(@Nullable String flag, Function<String, Optional<String>> variables) {
        Optional<URI> named = Optional.ofNullable(flag)
                .or(() -> variables.apply("AWS_ENDPOINT_URL_GLUE"))
                .map(Glue::parse);
        boolean isStoreElsewhere = Stream.of("TIDEWATER_ENDPOINT", "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
                .flatMap(name -> variables.apply(name).stream())
                .anyMatch(url -> !URL.matcher(url).matches() || !S3Endpoint.isAws(URI.create(url)));
        if (named.isEmpty() && isStoreElsewhere) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "the environment names a store that is not on AWS, so say where Glue is, with --glue-endpoint");
        }
        return named.orElse(null);
    }

    private static URI parse(String url) {
        if (!URL.matcher(url).matches()) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "Glue's endpoint must be a URL such as https://glue.eu-west-1.amazonaws.com");
        }
        return URI.create(url);
    }

    /** {@code AWS_ENDPOINT_URL} names the store, so it never counts here. */
    static Glue at(@Nullable URI endpoint) {
        SignInServices.keepApartFromStore();
        var builder = GlueClient.builder()
                .credentialsProvider(S3Endpoint.standardCredentials(endpoint == null || S3Endpoint.isAws(endpoint)))
                .defaultsMode(DefaultsMode.LEGACY)
                .overrideConfiguration(calls -> calls.apiCallTimeout(Duration.ofMinutes(1)));
        if (endpoint != null) {
            builder.endpointOverride(endpoint).region(S3Endpoint.configuredRegion());
        }
        return new Glue(call(builder::build));
    }

    List<Entry> list(String database) {
        return call(() -> {
            try {
                return client.getTablesPaginator(request -> request.databaseName(database)).stream()
                        .flatMap(page -> page.tableList().stream())
                        .map(Entry::new)
                        .toList();
            } catch (EntityNotFoundException _) {
                return List.of();
            }
        });
    }

    @Nullable
    Entry fetch(String database, String name) {
        return call(() -> {
            try {
                return new Entry(client.getTable(
                                request -> request.databaseName(database).name(name))
                        .table());
            } catch (EntityNotFoundException _) {
                return null;
            }
        });
    }

    /** It looks first, since an administrator may have made the database, and kept that right. */
    void ensureDatabase(String database) {
        call(() -> {
            try {
                return client.getDatabase(request -> request.name(database));
            } catch (EntityNotFoundException _) {
                try {
                    return client.createDatabase(request -> request.databaseInput(input -> input.name(database)));
                } catch (AlreadyExistsException _) {
                    return null;
                }
            }
        });
    }

    /** Creates the entry, or replaces the one that was read. What others have noted in that one stays. */
    void put(String database, String name, @Nullable Entry before, TableDefinition table, String location) {
        var parameters = new HashMap<>(before == null ? Map.of() : before.read().parameters());
        parameters.putAll(Map.of(
                "table_type",
                "ICEBERG",
                METADATA_LOCATION,
                location,
                OWNER,
                table.name().toString()));
        TableInput input = TableInput.builder()
                .name(name)
                .description(before == null ? null : before.read().description())
                .tableType("EXTERNAL_TABLE")
                .parameters(parameters)
                .storageDescriptor(storage -> storage.location(location.substring(0, location.lastIndexOf('/')))
                        .columns(table.schema().fields().stream()
                                .map(Glue::columnOf)
                                .toList()))
                .build();
        call(() -> {
            try {
                if (before == null) {
                    return client.createTable(
                            request -> request.databaseName(database).tableInput(input));
                }
                // Glue would otherwise keep every version of the entry, up to a quota.
                return client.updateTable(request -> request.databaseName(database)
                        .tableInput(input)
                        .versionId(before.read().versionId())
                        .skipArchive(true));
            } catch (AlreadyExistsException | ConcurrentModificationException e) {
                throw new Overtaken(e);
            }
        });
    }

    /** Glue has no condition for this. If the table has just been made again, the next round registers it again. */
    boolean remove(String database, Entry entry) {
        return call(() -> {
            try {
                client.deleteTable(request -> request.databaseName(database).name(entry.name()));
                return true;
            } catch (EntityNotFoundException _) {
                return false;
            }
        });
    }

    /** Engines take the schema from the metadata file. Glue's console and its permissions go by these. */
    private static Column columnOf(Field field) {
        return Column.builder()
                .name(field.name().toLowerCase(Locale.ROOT))
                .type(hiveTypeOf(field.type()))
                .build();
    }

    private static String hiveTypeOf(Type type) {
        return switch (type.kind()) {
            case LONG -> "bigint";
            case TIMESTAMPTZ -> "timestamp";
            case UUID -> "string";
            case BOOLEAN, INT, FLOAT, DOUBLE, DECIMAL, DATE, TIMESTAMP, STRING, BINARY -> type.toString();
            case LIST, MAP, STRUCT -> {
                boolean named = type.kind() == Type.Kind.STRUCT;
                String kind = type.kind() == Type.Kind.LIST ? "array" : named ? "struct" : "map";
                yield type.children().stream()
                        .map(child -> (named ? child.name() + ":" : "") + hiveTypeOf(child.type()))
                        .collect(Collectors.joining(",", kind + "<", ">"));
            }
        };
    }

    private static <T extends @Nullable Object> T call(Supplier<T> request) {
        try {
            return request.get();
        } catch (SdkException e) {
            boolean isDenied = e instanceof GlueException refusal
                    && (refusal.statusCode() == 403
                            || "AccessDeniedException"
                                    .equals(refusal.awsErrorDetails().errorCode()));
            throw new TidewaterException(
                    isDenied ? ErrorCode.FORBIDDEN : ErrorCode.UNAVAILABLE, "cannot use Glue: " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        client.close();
    }
}
