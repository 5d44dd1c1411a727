package io.tidewater.core.format;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import java.io.IOException;

/** Refuses items after the last field of a record that is stored as an array. Jackson skips those, however strict it is told to be. */
final class WholeArrays extends BeanDeserializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public JsonDeserializer<?> modifyDeserializer(
            DeserializationConfig config, BeanDescription described, JsonDeserializer<?> plain) {
        return described.findExpectedFormat().getShape() == JsonFormat.Shape.ARRAY ? new Unskipping(plain) : plain;
    }

    private static final class Unskipping extends DelegatingDeserializer {
        private static final long serialVersionUID = 1;

        Unskipping(JsonDeserializer<?> plain) {
            super(plain);
        }

        @Override
        protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> plain) {
            return new Unskipping(plain);
        }

        @Override
        public Object deserialize(JsonParser in, DeserializationContext context) throws IOException {
            var unskipping = new JsonParserDelegate(in) {
                @Override
                public JsonParser skipChildren() throws IOException {
                    throw new IOException(
                            "a " + handledType().getSimpleName() + " has more items than this release knows");
                }
            };
            return super.deserialize(unskipping, context);
        }
    }
}
