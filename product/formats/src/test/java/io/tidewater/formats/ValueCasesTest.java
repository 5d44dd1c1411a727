package io.tidewater.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.schema.Field;
import io.tidewater.api.schema.Schema;
import io.tidewater.api.schema.Type;
import io.tidewater.formats.json.TaggedRows;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Plays {@code proof/values/cases.jsonl} through the Java client's builder and the readers of files. */
class ValueCasesTest {
    private static final ObjectMapper JSON = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .disable(JsonWriteFeature.WRITE_NAN_AS_STRINGS)
            .build();

    record Case(@Nullable Object given, Schema schema, JsonNode stored, String only) {
        static Case parse(String line) throws IOException {
            JsonNode parts = JSON.readTree(line);
            return new Case(
                    untagged(parts.get(0)),
                    Schema.parse("n long, v " + parts.get(1).asText()),
                    parts.get(2),
                    parts.path(3).asText());
        }

        boolean isOnly(String... ways) {
            return List.of(ways).contains(only);
        }

        void assertOutcomeOf(Callable<RowBatch> load) throws Exception {
            if (stored.path(0).asText().equals("refused")) {
                assertThatThrownBy(load::call)
                        .hasMessageContaining("column \"v")
                        .isInstanceOfSatisfying(
                                TidewaterException.class,
                                e -> assertThat(e.code()).isEqualTo(ErrorCode.BAD_ROWS));
            } else {
                assertThat(shown(load.call().get(0, "v"))).isEqualTo(shown(untagged(stored)));
            }
        }
    }

    static Stream<Case> javaCases() throws IOException {
        return cases().filter(each -> !each.isOnly("text", "columns"));
    }

    static Stream<Case> jsonCases() throws IOException {
        return cases().filter(each -> each.isOnly("", "text", "not csv") && isJson(each.given()));
    }

    static Stream<Case> csvCases() throws IOException {
        return jsonCases().filter(each -> !each.isOnly("not csv"));
    }

    /** A batch holds neither nanoseconds nor a list of mixed classes, so Python's test has those. */
    static Stream<Case> arrowCases() throws IOException {
        return cases().filter(each -> each.isOnly("", "typed", "not csv", "columns") && typeOf(each.given()) != null);
    }

    @ParameterizedTest
    @MethodSource("javaCases")
    void javaObjects(Case each) throws Exception {
        each.assertOutcomeOf(() -> RowBatch.builder(each.schema())
                .addRow(Collections.singletonMap("v", each.given()))
                .build());
    }

    @ParameterizedTest
    @MethodSource("jsonCases")
    void jsonLines(Case each) throws Exception {
        String line = "{\"v\": " + JSON.writeValueAsString(each.given()) + "}";
        each.assertOutcomeOf(() -> Inputs.read(FileFormat.JSONL, line, each.schema()));
    }

    @ParameterizedTest
    @MethodSource("csvCases")
    void csv(Case each) throws Exception {
        String text = each.given() instanceof String given ? given : JSON.writeValueAsString(each.given());
        String cell = each.given() == null ? "" : '"' + text.replace("\"", "\"\"") + '"';
        each.assertOutcomeOf(() -> Inputs.read(FileFormat.CSV, "n,v\n0," + cell, each.schema()));
    }

    @ParameterizedTest
    @MethodSource("arrowCases")
    void arrow(Case each) throws Exception {
        Schema own = new Schema(List.of(Field.optional("v", Objects.requireNonNull(typeOf(each.given())))));
        RowBatch row = RowBatch.builder(own)
                .addRow(Collections.singletonMap("v", each.given()))
                .build();
        byte[] stream = Inputs.write(FileFormat.ARROW, row);
        each.assertOutcomeOf(() -> Inputs.read(FileFormat.ARROW, stream, each.schema()));
    }

    private static Stream<Case> cases() throws IOException {
        List<Case> cases = new ArrayList<>();
        for (String line : Files.readAllLines(Path.of("../../proof/values/cases.jsonl"))) {
            cases.add(Case.parse(line));
        }
        return cases.stream();
    }

    private static @Nullable Object untagged(JsonNode value) throws IOException {
        return TaggedRows.value(JSON.writeValueAsString(value));
    }

    private static String shown(@Nullable Object value) {
        return value instanceof byte[] bytes ? new BigInteger(bytes) + " in " + bytes.length : String.valueOf(value);
    }

    private static boolean isJson(@Nullable Object value) {
        return switch (value) {
            case null -> true;
            case List<?> items -> items.stream().allMatch(ValueCasesTest::isJson);
            case Map<?, ?> named -> named.values().stream().allMatch(ValueCasesTest::isJson);
            case Float _ -> false;
            case String _, Number _, Boolean _ -> true;
            default -> false;
        };
    }

    /** The type that holds the value unchanged, if there is one. */
    private static @Nullable Type typeOf(@Nullable Object value) {
        return switch (value) {
            case null -> Type.STRING;
            case String _ -> Type.STRING;
            case Boolean _ -> Type.BOOLEAN;
            case Integer _, Long _ -> Type.LONG;
            case Float _ -> Type.FLOAT;
            case Double _ -> Type.DOUBLE;
            case BigInteger whole -> typeOf(new BigDecimal(whole));
            case BigDecimal number -> number.precision() > 38 ? null : Type.decimal(38, Math.max(0, number.scale()));
            case byte[] _ -> Type.BINARY;
            case UUID _ -> Type.UUID;
            case LocalDate _ -> Type.DATE;
            case LocalDateTime _ -> Type.TIMESTAMP;
            case Instant _ -> Type.TIMESTAMPTZ;
            case List<?> items -> {
                List<@Nullable Type> types = items.stream()
                        .filter(Objects::nonNull)
                        .<@Nullable Type>map(ValueCasesTest::typeOf)
                        .distinct()
                        .toList();
                Type element = types.size() == 1 ? types.getFirst() : null;
                yield element == null ? null : Type.list(element);
            }
            default -> null;
        };
    }
}
