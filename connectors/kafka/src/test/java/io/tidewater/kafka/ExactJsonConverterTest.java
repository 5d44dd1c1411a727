package io.tidewater.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.kafka.FakeConsumer.Rebalance;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.runtime.SteppedTask;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.apache.kafka.connect.storage.Converter;
import org.apache.kafka.connect.storage.StringConverter;
import org.apache.kafka.connect.transforms.Transformation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** JSON with a schema, through Connect's own loop, converter and transforms. */
class ExactJsonConverterTest {
    private static final String NUMBER = "'type': 'int64', 'optional': true, 'default': 7";
    private static final String STRUCT =
            "{'field': 's', 'type': 'struct', 'optional': true, 'fields': [{'field': 'a', %s}, {'field': 'b', %s}]}"
                    .formatted(NUMBER, NUMBER);

    private Converter converter = new ExactJsonConverter();
    private boolean keepsNulls;
    private boolean wantsDefaults;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ExtractField field=s                                                    | {a=null, b=7}
            Flatten delimiter=_                                                     | {s_a=null, s_b=7}
            ExtractField field=s; InsertField topic.field=t                         | {a=null, b=7, t=a}
            ExtractField field=s; ReplaceField renames=a:c                          | {c=null, b=7}
            ExtractField field=s; ReplaceField renames=a:b,b:a                      | {b=null, a=7}
            ExtractField field=s; ReplaceField exclude=a renames=b:a                | {a=7}
            ExtractField field=s; ReplaceField exclude=b renames=a:b                | {b=null}
            ExtractField field=s; Cast spec=a:string,b:string                       | {a=null, b=7}
            ExtractField field=s; MaskField fields=a,b                              | {a=null, b=0}
            ExtractField field=s; HoistField field=h; Flatten                       | {h.a=null, h.b=7}
            ExtractField field=s; TimestampConverter field=a target.type=Timestamp  | {a=null, b=7}
            ExtractField field=s; TimestampConverter field=b target.type=Timestamp  | {a=null, b=1970-01-01T00:00:00.007Z}
            """)
    void aNullAndADefaultStayApartBehindKafkasTransforms(String transforms, String row) {
        for (boolean keeps : List.of(false, true)) {
            keepsNulls = keeps;

            assertThat(convert(STRUCT, "'s': {'a': null, 'b': 7}", kafkas(transforms)))
                    .isEqualTo(row);
        }
    }

    @Test
    void theFieldsOfANullStructStayNull() {
        String required = STRUCT.replace("'optional': true, 'default'", "'default'");

        assertThat(List.of(STRUCT, required))
                .map(fields -> convert(fields, "'s': null", kafkas("Flatten; InsertField topic.field=t")))
                .containsOnly("{s.a=null, s.b=null, t=a}");
    }

    @Test
    void anotherMakersTransformMayMoveAFieldOntoAUsedNameAndFillANull() {
        assertThat(convert(STRUCT, "'s': {'a': null, 'b': 7}", record -> {
                    Struct inner = ((Struct) record.value()).getStruct("s");
                    inner.put("a", inner.get("b")).put("b", null);
                    return record;
                }))
                .isEqualTo("{s={a=7, b=null}}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            false | false | 'a': null | {s.a=null, s.b=7}
            true  | false | 'a': null | {s.a=null, s.b=null}
            false | true  | 'a': null | {s.a=7, s.b=7}
            false | false |           | {s.a=7, s.b=7}
            """)
    void theSettingsDecideWhereADefaultIsMeant(boolean keeps, boolean wants, String members, String row) {
        keepsNulls = keeps;
        wantsDefaults = wants;

        assertThat(convert(STRUCT, "'s': {" + (members == null ? "" : members) + "}", kafkas("Flatten")))
                .isEqualTo(row);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'type': 'double'                                                    | -0.0          | -0.0
            'type': 'float'                                                     | -0            | -0.0
            'type': 'int8'                                                      | -0            | 0
            'type': 'int8', 'default': 3                                        | null          | 3
            'type': 'string'                                                    | 'ü\\ud83d\\ude00' | ü😀
            'type': 'bytes', 'name': 'org.apache.kafka.connect.data.Decimal', 'parameters': {'scale': '2'} | 1.50 | 1.50
            'type': 'array', 'items': {'type': 'float', 'optional': true, 'default': 1} | [0.0, -0.0, null] | [0.0, -0.0, null]
            'type': 'map', 'keys': {'type': 'string'}, 'values': {'type': 'double'} | {'k': -0.0} | {k=-0.0}
            'type': 'map', 'keys': {'type': 'double'}, 'values': {'type': 'boolean'} | [[-0.0, true]] | {-0.0=true}
            'type': 'map', 'keys': {'type': 'array', 'items': {'type': 'int8'}}, 'values': {'type': 'double'} | [[[1], -0.0]] | {[1]=-0.0}
            """)
    void aRenamedValueIsExactBesideANull(String declared, String value, String stored) {
        String fields = "{'field': 'n', %s}, {'field': 'v', %s}".formatted(NUMBER, declared);

        assertThat(convert(fields, "'n': null, 'v': " + value, kafkas("ReplaceField renames=v:w")))
                .isEqualTo("{n=null, w=" + stored + "}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'field': 'a', 'type': 'int64', 'optional': true, 'default': 7} | 'a': null
            {'field': 'a', 'type': 'int64'}                                 | 'a': '4', 'b': 1
            'a'                                                             | 'a': 4
            """)
    void anotherConvertersTextIsTakenThoughItLooksLikeJsonWithASchema(String fields, String payload) {
        converter = new StringConverter();

        assertThat(convert(fields, payload, kafkas("HoistField field=raw")))
                .startsWith("{raw={")
                .contains(payload.replace('\'', '"'));
    }

    /** Each is a name and its settings. */
    @SuppressWarnings("unchecked") // They take any record.
    private static UnaryOperator<SinkRecord> kafkas(String transforms) {
        Function<SinkRecord, SinkRecord> chain = Function.identity();
        for (String transform : transforms.split("; ", -1)) {
            List<String> words = List.of(transform.split(" "));
            var settings = new HashMap<String, String>();
            words.stream().skip(1).map(word -> word.split("=", 2)).forEach(pair -> settings.put(pair[0], pair[1]));
            try {
                var step = (Transformation<SinkRecord>)
                        Class.forName("org.apache.kafka.connect.transforms." + words.getFirst() + "$Value")
                                .asSubclass(Transformation.class)
                                .getConstructor()
                                .newInstance();
                step.configure(settings);
                chain = chain.andThen(step::apply);
            } catch (ReflectiveOperationException e) {
                throw new IllegalArgumentException(transform, e);
            }
        }
        return chain::apply;
    }

    private String convert(String fields, String payload, UnaryOperator<SinkRecord> transform) {
        var brokers = new FakeBrokers();
        FakeTopic topic = brokers.topics.getFirst();
        String json = "{'schema': {'type': 'struct', 'fields': [%s]}, 'payload': {%s}}".formatted(fields, payload);
        topic.write(Map.of(), json.replace('\'', '"').getBytes(UTF_8));
        var consumer = new FakeConsumer(brokers);
        consumer.rebalance = new Rebalance(Set.of(), false, Set.of(topic.partition), () -> {});
        var task = new Collector();
        try (var loop = new SteppedTask(task, consumer, converter, converterSettings(), transform)) {
            loop.step();
            loop.step();
        }
        assertThat(task.rows).hasSize(1);
        return task.rows.getFirst();
    }

    private Map<String, String> converterSettings() {
        return keepsNulls || wantsDefaults ? Map.of("replace.null.with.default", "" + wantsDefaults) : Map.of();
    }

    private final class Collector extends SinkTask {
        final List<String> rows = new ArrayList<>();
        private Envelope envelope;

        @Override
        public void start(Map<String, String> unused) {
            var settings = new HashMap<>(Map.of("tidewater.url", "http://127.0.0.1:1", "transforms", "some"));
            settings.putAll(Map.of(
                    SinkSettings.BROKERS,
                    "unused",
                    "value.converter",
                    converter.getClass().getName()));
            converterSettings().forEach((key, value) -> settings.put("value.converter." + key, value));
            envelope = new Envelope(new SinkSettings(settings));
        }

        @Override
        public void put(Collection<SinkRecord> records) {
            records.forEach(record -> rows.add(envelope.open(record).values().toString()));
        }

        @Override
        public void stop() {}

        @Override
        public String version() {
            return "test";
        }
    }
}
