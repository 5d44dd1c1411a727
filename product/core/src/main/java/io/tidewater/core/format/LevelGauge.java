package io.tidewater.core.format;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.ContextualSerializer;
import com.fasterxml.jackson.databind.ser.ResolvableSerializer;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToIntFunction;

/** Notes the highest {@link Since} in what one object holds, while that is written. A record without a mark costs nothing. */
final class LevelGauge {
    static final BeanSerializerModifier INSTALLER = new Installer();

    private int level;

    int level() {
        return level;
    }

    private static final class Installer extends BeanSerializerModifier {
        private static final long serialVersionUID = 1;

        @Override
        public JsonSerializer<?> modifySerializer(
                SerializationConfig config, BeanDescription described, JsonSerializer<?> plain) {
            Class<?> type = described.getBeanClass();
            if (!type.isRecord()) {
                return plain;
            }
            var marks = new ArrayList<ToIntFunction<Object>>();
            Since whole = type.getAnnotation(Since.class);
            if (whole != null) {
                marks.add(_ -> whole.value());
            }
            for (RecordComponent component : type.getRecordComponents()) {
                Since since = component.getAnnotation(Since.class);
                if (since != null) {
                    AnnotatedMember field = described.findMethod(component.getName(), null);
                    field.fixAccess(true);
                    marks.add(value -> field.getValue(value) == null ? 0 : since.value());
                }
            }
            return marks.isEmpty() ? plain : new Gauged(plain, marks);
        }
    }

    private static final class Gauged extends JsonSerializer<Object>
            implements ContextualSerializer, ResolvableSerializer {
        private final JsonSerializer<Object> plain;
        private final List<ToIntFunction<Object>> marks;

        @SuppressWarnings("unchecked") // It is given only what the plain one was made for.
        Gauged(JsonSerializer<?> plain, List<ToIntFunction<Object>> marks) {
            this.plain = (JsonSerializer<Object>) plain;
            this.marks = marks;
        }

        @Override
        public void serialize(Object value, JsonGenerator out, SerializerProvider provider) throws IOException {
            note(value, provider);
            plain.serialize(value, out, provider);
        }

        @Override
        public void serializeWithType(Object value, JsonGenerator out, SerializerProvider provider, TypeSerializer tag)
                throws IOException {
            note(value, provider);
            plain.serializeWithType(value, out, provider, tag);
        }

        @Override
        public JsonSerializer<?> createContextual(SerializerProvider provider, BeanProperty property)
                throws JsonMappingException {
            return new Gauged(provider.handleSecondaryContextualization(plain, property), marks);
        }

        @Override
        public void resolve(SerializerProvider provider) throws JsonMappingException {
            if (plain instanceof ResolvableSerializer resolvable) {
                resolvable.resolve(provider);
            }
        }

        private void note(Object value, SerializerProvider provider) {
            var gauge = (LevelGauge) Objects.requireNonNull(provider.getAttribute(LevelGauge.class));
            marks.forEach(mark -> gauge.level = Math.max(gauge.level, mark.applyAsInt(value)));
        }
    }
}
