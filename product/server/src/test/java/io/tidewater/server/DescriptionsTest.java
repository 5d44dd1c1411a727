package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.checkpoint.Ticket;
import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.NodeStatus;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.table.Activity;
import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.Ranking;
import io.tidewater.api.table.StreamState;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.api.wire.Wire;
import io.tidewater.server.http.Endpoint;
import io.tidewater.server.settings.Options;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Keeps what is written about the server true. */
@ExtendWith(SharedCluster.Resolver.class)
class DescriptionsTest {
    private static final Path REPOSITORY = Path.of("../..");

    private final SharedCluster shared;
    private final JsonNode api;

    DescriptionsTest(SharedCluster shared) throws IOException {
        this.shared = shared;
        this.api =
                new YAMLMapper().readTree(shared.first.get("/v1/openapi.yaml").text());
    }

    @Test
    void openApiHasExactlyTheRoutesThatAreServed() {
        var described = api.path("paths")
                .propertyStream()
                .flatMap(path -> path.getValue()
                        .propertyStream()
                        .filter(method -> !method.getKey().equals("parameters"))
                        .map(method -> method.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey()
                                + (method.getValue().has("security") ? " open" : "")));
        var served = shared.node.endpoints().stream()
                .filter(endpoint -> !endpoint.path().matches("/|/console.*|/iceberg.*"))
                .map(endpoint -> endpoint.method() + " " + endpoint.path()
                        + (endpoint.entry() == Endpoint.Entry.OPEN ? " open" : ""));

        assertThat(described).containsExactlyInAnyOrderElementsOf(served.toList());
        assertThat(api.findValuesAsText("$ref"))
                .allMatch(reference -> api.at(reference.substring(1)).isObject());
    }

    @Test
    void openApiHasEveryCallAndReplyWithItsFields() {
        assertVariants("Call", "op", clientsCalls());
        assertVariants("Reply", "result", clientsReplies());
        for (Class<?> type : List.of(
                Ticket.class,
                Receipt.class,
                Route.class,
                Activity.class,
                Ranking.class,
                NodeStatus.class,
                NodeStatus.ShardStatus.class,
                NodeStatus.PoolStatus.class,
                BaseTable.class,
                StreamState.class,
                TableDefinition.class,
                ScanRequest.class)) {
            assertFields(schema(type.getSimpleName()), type, "");
        }
        assertThat(texts(schema("ErrorCode").path("enum")))
                .containsExactlyInAnyOrderElementsOf(Arrays.stream(ErrorCode.values())
                        .map(ErrorCode::wireName)
                        .toList());
    }

    @Test
    void theApiPageHasEveryCallAndCodeAndTrueHashes() throws IOException {
        String page = Files.readString(REPOSITORY.resolve("docs/http-api.md"));

        assertThat(page)
                .contains(clientsCalls().stream()
                        .map(type -> "| `" + wireName(type) + "` |")
                        .toList())
                .contains(Arrays.stream(ErrorCode.values())
                        .map(code -> "`" + code.wireName() + "`")
                        .toList())
                .contains("`position(\"web.clicks\", 1)` is " + HashSpace.positionOf(TableName.parse("web.clicks"), 1));
    }

    @Test
    void theSettingsPageHasEverySettingAsItIs() throws IOException {
        String table = Options.ALL.stream()
                .map(setting -> "| `%s` | %s | %s | %s |\n"
                        .formatted(
                                setting.key(),
                                setting.unit(),
                                setting.defaultText().isEmpty() ? "unset" : "`" + setting.defaultText() + "`",
                                setting.reason()))
                .collect(Collectors.joining());
        Path expected = Files.writeString(Path.of("target/settings-table.md"), table);

        assertThat(Files.readString(REPOSITORY.resolve("docs/settings.md")).contains(table))
                .as("docs/settings.md holds the rows in " + expected.toAbsolutePath())
                .isTrue();
    }

    /** With every node down, none of their own metrics has a series. */
    @Test
    void someAlertPagesWithoutAnyNodesMetrics() throws IOException {
        JsonNode rules = new YAMLMapper()
                .readTree(REPOSITORY.resolve("packaging/alerts.yml").toFile())
                .at("/groups/0/rules");

        assertThat(rules)
                .filteredOn(rule -> rule.at("/labels/severity").asText().equals("page"))
                .flatMap(rule -> List.of(rule.get("expr").asText().split(" or ")))
                .anyMatch(condition -> !condition.contains("tidewater_"));
    }

    @Test
    void alertsAndDocsNameOnlyMetricsThatExist() throws IOException {
        // The last group is of `backup --follow`, whose own test looks for the metrics from there on.
        String text =
                Files.readString(REPOSITORY.resolve("packaging/alerts.yml")).split("name: tidewater-backup", 2)[0]
                        + Files.readString(REPOSITORY.resolve("docs/monitoring.md"));
        List<String> named = Pattern.compile("tidewater_\\w+")
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .toList();

        String table = shared.nameOnSecond("described");
        shared.second.createTable(table);
        shared.second.append(table, "s", 0, 1);
        TestCluster.eventually("the pages have " + named, () -> {
            String pages = shared.second.get("/metrics").text()
                    + shared.second.get("/metrics/tables?tables=" + table).text();
            return named.stream().allMatch(pages::contains);
        });
    }

    private void assertVariants(String union, String tag, List<Class<?>> types) {
        Map<String, JsonNode> variants = schema(union).findValuesAsText("$ref").stream()
                .map(reference -> api.at(reference.substring(1)))
                .collect(Collectors.toMap(
                        variant -> variant.at("/properties/" + tag + "/const").asText(), variant -> variant));
        assertThat(variants.keySet())
                .containsExactlyInAnyOrderElementsOf(
                        types.stream().map(DescriptionsTest::wireName).toList());
        types.forEach(type -> assertFields(variants.get(wireName(type)), type, tag));
    }

    private static void assertFields(JsonNode schema, Class<?> type, String tag) {
        List<RecordComponent> fields = List.of(type.getRecordComponents());
        assertThat(schema.path("properties")
                        .propertyStream()
                        .map(Map.Entry::getKey)
                        .filter(name -> !name.equals(tag)))
                .as(type.getName())
                .containsExactlyInAnyOrderElementsOf(
                        fields.stream().map(DescriptionsTest::wireName).toList());
        assertThat(texts(schema.path("required")))
                .as(type.getName())
                .containsAll(fields.stream()
                        .filter(field -> field.getType() != boolean.class
                                && !field.getAnnotatedType().isAnnotationPresent(Nullable.class))
                        .map(DescriptionsTest::wireName)
                        .toList());
    }

    private static List<Class<?>> clientsCalls() {
        return Arrays.stream(Wire.recordsIn(Call.class))
                .filter(type -> !Call.BetweenNodes.class.isAssignableFrom(type))
                .toList();
    }

    private static List<Class<?>> clientsReplies() {
        Stream<Class<?>> answers = clientsCalls().stream()
                .map(call -> (ParameterizedType) call.getGenericInterfaces()[0])
                .map(declared -> (Class<?>) declared.getActualTypeArguments()[0]);
        return Stream.concat(answers, Stream.of(Reply.Failure.class)).distinct().toList();
    }

    private JsonNode schema(String name) {
        return api.at("/components/schemas/" + name);
    }

    private static List<String> texts(JsonNode array) {
        return array.valueStream().map(JsonNode::asText).toList();
    }

    private static String wireName(Class<?> type) {
        return type.getAnnotation(JsonTypeName.class).value();
    }

    private static String wireName(RecordComponent field) {
        return PropertyNamingStrategies.SnakeCaseStrategy.INSTANCE.translate(field.getName());
    }
}
