package io.tidewater.kafka;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.schema.Lexer;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** A number as a record spelt it. The value rules take it by its digits. */
final class JsonNumber extends Number {
    private static final long serialVersionUID = 1;

    private final String text;
    private final BigDecimal exact;
    private final Number converted;

    JsonNumber(String text, Number parsed) {
        this.text = text;
        try {
            exact = new BigDecimal(text);
        } catch (NumberFormatException e) {
            throw new BadRowException("the exponent of " + Lexer.show(text) + " is too large");
        }
        // The converter goes by way of a decimal, whose zero has no sign.
        Number unsigned = exact.signum() == 0 ? (Number) 0.0 : parsed;
        converted = parsed instanceof Double ? unsigned : (Number) parsed.longValue();
    }

    BigDecimal exact() {
        return exact;
    }

    /** What Kafka's converter makes of it. */
    Number converted() {
        return converted;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof JsonNumber number && exact.compareTo(number.exact) == 0;
    }

    @Override
    public int hashCode() {
        return Double.hashCode(exact.doubleValue());
    }

    @Override
    public int intValue() {
        return converted.intValue();
    }

    @Override
    public long longValue() {
        return converted.longValue();
    }

    @Override
    public float floatValue() {
        return Float.parseFloat(text);
    }

    @Override
    public double doubleValue() {
        return Double.parseDouble(text);
    }

    @Override
    public String toString() {
        return text;
    }
}
