package io.tidewater.formats.text;

import io.tidewater.api.rows.BadRowException;
import io.tidewater.api.rows.ValueText;
import io.tidewater.api.schema.Type;
import io.tidewater.api.schema.Type.Kind;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The narrowest type that keeps every value seen so far. A value that some type would change rules that type out. */
public final class TypeGuess {
    /** No leading zero or plus sign: 00501 and +4420 are codes, not amounts. So is 12E3, unlike 1.2E3 and 1e-07. */
    private static final Pattern NUMBER = Pattern.compile(
            "-?(?:0|[1-9]\\d{0,400})(?<fraction>\\.\\d{1,400}(?:[eE][-+]?\\d{1,3})?|[eE][-+]\\d{1,3})?");

    private static final Pattern UNSIGNED_EXPONENT = Pattern.compile("[eE](?=\\d)");
    private static final Pattern NOT_FINITE = Pattern.compile("NaN|nan|-?(?:Infinity|[iI]nf)");
    private static final Pattern TIME =
            Pattern.compile("\\d{4}(?:-\\d\\d-|/\\d\\d/)\\d\\d(?<time>[T ][\\d:.,]++ ?+(?<zone>.+)?)?");
    private static final Pattern MONTH_BY_NAME =
            Pattern.compile("(?:\\d\\d?[ -]\\p{Alpha}+[ -]|\\p{Alpha}+ \\d\\d?, )[1-9]\\d{3}");

    /** A double keeps any number of this many digits. */
    private static final int DOUBLE_DIGITS = 15;

    /** In order of preference. */
    private final Set<Kind> possible =
            EnumSet.of(Kind.BOOLEAN, Kind.LONG, Kind.DOUBLE, Kind.DECIMAL, Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);

    private boolean empty = true;
    /** Whether every value is a double as some program prints it, which for long whole numbers is a last resort. */
    private boolean printedDoubles = true;

    private int wholeDigits;
    private int scale;

    /** Takes in a value whose spelling is all there is to go by. */
    public void see(String text) {
        empty = false;
        if (!isText()) {
            Set<Kind> kinds = kindsOf(text);
            possible.retainAll(kinds);
            printedDoubles &= kinds.contains(Kind.DOUBLE)
                    || (kinds.contains(Kind.DECIMAL) && isPrintedDouble(new BigDecimal(text)));
            if (wholeDigits + scale > Type.Decimal.MAX_PRECISION) {
                possible.remove(Kind.DECIMAL);
            }
        }
    }

    /** Takes in a value that was written as text on purpose, so that it is no number or boolean. */
    public void seeQuoted(String text) {
        possible.removeAll(EnumSet.range(Kind.BOOLEAN, Kind.DECIMAL));
        printedDoubles = false;
        see(text);
    }

    /** Takes in a value that was written as a number on purpose, so that 12E3 is no code. */
    public void seeNumber(String text) {
        see(UNSIGNED_EXPONENT.matcher(text).replaceFirst("e+"));
    }

    public boolean isEmpty() {
        return empty;
    }

    /** Whether no later value can make it anything else. */
    public boolean isText() {
        return possible.isEmpty() && !printedDoubles;
    }

    public Type type() {
        if (empty || isText()) {
            return Type.STRING;
        }
        Kind kind = possible.isEmpty() ? Kind.DOUBLE : possible.iterator().next();
        return kind == Kind.DECIMAL ? Type.decimal(Type.Decimal.MAX_PRECISION, scale) : new Type.Simple(kind);
    }

    private Set<Kind> kindsOf(String text) {
        int point = pointOfShortNumber(text);
        if (point > 0) {
            int first = text.charAt(0) == '-' ? 1 : 0;
            boolean integer = point == text.length();
            wholeDigits = Math.max(wholeDigits, text.charAt(first) == '0' ? 0 : point - first);
            scale = Math.max(scale, text.length() - point - 1);
            return integer ? EnumSet.of(Kind.LONG, Kind.DOUBLE, Kind.DECIMAL) : EnumSet.of(Kind.DOUBLE, Kind.DECIMAL);
        }
        Matcher number = NUMBER.matcher(text);
        if (number.matches()) {
            return kindsOfNumber(new BigDecimal(text), number.group("fraction") == null);
        }
        if (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")) {
            return EnumSet.of(Kind.BOOLEAN);
        }
        if (NOT_FINITE.matcher(text).matches()) {
            return EnumSet.of(Kind.DOUBLE);
        }
        Matcher time = TIME.matcher(text);
        boolean inDigits = time.matches();
        if (!(inDigits || MONTH_BY_NAME.matcher(text).matches()) || text.startsWith("0000") || !isTime(text)) {
            return Set.of();
        }
        if (!inDigits || time.group("time") == null) {
            return EnumSet.of(Kind.DATE, Kind.TIMESTAMP);
        }
        return EnumSet.of(time.group("zone") == null ? Kind.TIMESTAMP : Kind.TIMESTAMPTZ);
    }

    /** Where the whole digits end in a plain number that a double keeps, or else -1. Most cells are such numbers. */
    private static int pointOfShortNumber(String text) {
        int first = text.startsWith("-") ? 1 : 0;
        int point = text.length();
        if (point - first > DOUBLE_DIGITS) {
            return -1;
        }
        for (int i = first; i < text.length(); i++) {
            char c = text.charAt(i);
            if (c == '.' && point == text.length() && i < text.length() - 1) {
                point = i;
            } else if (c < '0' || c > '9') {
                return -1;
            }
        }
        return point == first || (point > first + 1 && text.charAt(first) == '0') ? -1 : point;
    }

    private Set<Kind> kindsOfNumber(BigDecimal number, boolean integer) {
        wholeDigits = Math.max(wholeDigits, number.precision() - number.scale());
        scale = Math.max(scale, number.scale());
        Set<Kind> kinds = EnumSet.of(Kind.DECIMAL);
        if (integer && number.unscaledValue().bitLength() < Long.SIZE) {
            kinds.add(Kind.LONG);
        }

        // A long id that a double happens to hold would still be printed, and compared, as a rounded amount.
        boolean longInteger = integer && number.unscaledValue().bitLength() > 53;
        if (!longInteger && isPrintedDouble(number)) {
            kinds.add(Kind.DOUBLE);
        }
        return kinds;
    }

    /** Whether it is a double's shortest digits, or that double rounded to as many digits as it has, as by {@code %.17g}. */
    private static boolean isPrintedDouble(BigDecimal number) {
        double nearest = number.doubleValue();
        if (!Double.isFinite(nearest)) {
            return false;
        }
        return BigDecimal.valueOf(nearest).compareTo(number) == 0
                || new BigDecimal(nearest)
                                .subtract(number)
                                .abs()
                                .multiply(BigDecimal.TWO)
                                .compareTo(number.ulp())
                        <= 0;
    }

    private static boolean isTime(String text) {
        try {
            ValueText.parse(Type.TIMESTAMPTZ, text);
            return true;
        } catch (BadRowException e) {
            return false;
        }
    }
}
