package io.tidewater.kafka;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.schema.Lexer;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A number as a record spelt it. The value rules take it by its digits. */
final class JsonNumber extends Number {
    private static final long serialVersionUID = 1;
    private static final BigDecimal MOST_EXACT_DOUBLE = BigDecimal.valueOf(1L << 53);

    private final String text;
    private final String spelling;
    private final BigDecimal exact;
    private final Number converted;

    JsonNumber(String text, Number parsed) {
        this(text, text, parsed);
    }

    JsonNumber(String text, String spelling, Number parsed) {
        this.text = text;
        this.spelling = spelling;
        try {
            exact = new BigDecimal(text);
        } catch (NumberFormatException e) {
            throw new BadRowException("the exponent of " + Lexer.show(text) + " is too large");
        }
        // The converter goes by way of a decimal, whose zero has no sign.
        Number unsigned = exact.signum() == 0 ? (Number) 0.0 : parsed;
        converted = parsed instanceof Double ? unsigned : (Number) parsed.longValue();
    }

    /** With any leading zeros, which {@link #toString} lacks since they are no JSON. */
    String spelling() {
        return spelling;
    }

    boolean hasLeadingZeros() {
        return spelling.length() > text.length();
    }

    BigDecimal exact() {
        return exact;
    }

    /** What Kafka's converter makes of it. */
    Number converted() {
        return converted;
    }

    boolean isNegativeZero() {
        return exact.signum() == 0 && text.startsWith("-");
    }

    boolean isChanged() {
        return (converted instanceof Double read && (read.isInfinite() || !read.equals(doubleValue())))
                || exact.compareTo(new BigDecimal(converted.toString())) != 0;
    }

    /** What the converter makes of it, and then what a cast gets wrong for that reason. */
    List<Object> forms() {
        var forms = new ArrayList<Object>(List.of(converted));
        if (isChanged()) {
            forms.add(converted.toString());
            if (converted instanceof Long) {
                forms.addAll(List.of(converted.doubleValue(), converted.floatValue()));
            } else if (exact.abs().compareTo(MOST_EXACT_DOUBLE) > 0) {
                forms.add(converted.longValue());
            }
        }
        return forms;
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
