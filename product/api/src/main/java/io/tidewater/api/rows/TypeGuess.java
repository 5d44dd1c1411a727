package io.tidewater.api.rows;

import io.tidewater.api.schema.Type;
import io.tidewater.api.schema.Type.Kind;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The narrowest type that keeps every value seen so far. A value that some type would change rules that type out, so the
 * result depends neither on the values' order nor on how they were divided among guesses that are joined.
 */
public final class TypeGuess {
    /** No leading zero or plus sign: 00501 and +4420 are codes, not amounts. So is 12E3, unlike 1.2E3 and 1e-07. */
    private static final Pattern NUMBER = Pattern.compile(
            "-?(?:0|[1-9]\\d{0,400})(?<fraction>\\.\\d{1,400}(?:[eE][-+]?\\d{1,3})?|[eE][-+]\\d{1,3})?");

    private static final Pattern UNSIGNED_EXPONENT = Pattern.compile("[eE](?=\\d)");
    private static final Pattern NOT_FINITE = Pattern.compile("NaN|nan|-?(?:Infinity|[iI]nf)");

    /** A column of dates takes 2024.1.2 too, but on its own that may as well be a version number. */
    private static final Pattern SURE_DATE = Pattern.compile(
            "(?s)(?:\\d{4}(?:-\\d\\d-|/\\d\\d/)\\d\\d|(?!\\d{4}).{0,30}\\p{Alpha}.{0,28}[1-9]\\d{3}).*");

    /** A double keeps any number of this many digits. */
    private static final int DOUBLE_DIGITS = 15;

    private static final int LONGEST_PLAIN = "2024-01-31T23:59:00.123456000+02:00".length();

    private static final Set<Kind> OF_INTEGER = holding(Kind.LONG);
    private static final Set<Kind> OF_FRACTION = holding(Kind.DOUBLE);
    private static final Set<Kind> OF_DATE = holding(Kind.DATE);
    private static final Set<Kind> OF_LOCAL_TIME = EnumSet.of(Kind.TIMESTAMP);
    private static final Set<Kind> OF_INSTANT = EnumSet.of(Kind.TIMESTAMPTZ);

    /** In order of preference. */
    private final Set<Kind> possible = EnumSet.of(
            Kind.BOOLEAN,
            Kind.LONG,
            Kind.DOUBLE,
            Kind.DECIMAL,
            Kind.DATE,
            Kind.TIMESTAMP,
            Kind.TIMESTAMPTZ,
            Kind.BINARY,
            Kind.UUID);

    private final Set<Type> declared = new HashSet<>();
    private boolean undeclared;

    /** Whether every value was given as a number. Digits that come as text may be a code. */
    private boolean onlyNumbers = true;

    /** pandas marks a gap with it in a column of any type, so it only rules out the numbers that refuse it. */
    private boolean hasNaN;

    /** Such a value has no digits of its own, and so cannot fall back on text. */
    private boolean hasFloating;

    private boolean hasDecimal;
    /** Whether every value is a double as some program prints it, which for long whole numbers is a last resort. */
    private boolean printedDoubles = true;

    /** One of the constants above, which the last plain value gave. Another value that gives it rules nothing more out. */
    private @Nullable Set<Kind> lastPlain;

    private int wholeDigits;
    private int scale;

    /** Takes in a value whose spelling is all there is to go by. */
    public void see(String text) {
        onlyNumbers = false;
        seeSpelling(text);
    }

    /**
     * Takes in the characters {@code from} up to {@code to} if they spell a short number, or an ISO date or time, and says whether
     * they did. Most values of most files do, so this makes no object. {@link #see} gives the same result, and takes all the rest.
     */
    @SuppressWarnings("ReferenceEquality") // The sets are constants.
    public boolean seePlain(char[] text, int from, int to) {
        Set<Kind> kinds = kindsOfPlain(text, from, to);
        if (kinds != null && kinds != lastPlain) {
            lastPlain = kinds;
            undeclared = true;
            onlyNumbers = false;
            narrowTo(kinds);
        }
        return kinds != null;
    }

    private void seeSpelling(String text) {
        undeclared = true;
        if (!possible.isEmpty() || printedDoubles) {
            Set<Kind> kinds = kindsOf(text);
            possible.retainAll(kinds);
            printedDoubles &= kinds.contains(Kind.DOUBLE)
                    || (kinds.contains(Kind.DECIMAL) && Numbers.isPrintedDouble(new BigDecimal(text)));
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
        seeSpelling(UNSIGNED_EXPONENT.matcher(text).replaceFirst("e+"));
    }

    /** Takes in a program's value, of a class that {@link Values} lists. A string is text, whatever it spells. */
    void seeObject(Object value) {
        Kind kind = ValueRules.kindOf(Times.withoutZone(value), Kind.MAP);
        if (kind == null) {
            return;
        }
        if (value instanceof Number number) {
            undeclared |= !Double.isNaN(number.doubleValue());
            measure(number);
        } else {
            undeclared = true;
            onlyNumbers = false;
            narrowTo(holding(kind));
        }
    }

    /** Takes in the primitive type that an input states. Alone, it is the result. */
    void declare(Type type) {
        declared.add(type);
        onlyNumbers &= ValueRules.isNumber(type.kind());
        narrowTo(holding(type.kind()));
        if (type instanceof Type.Decimal decimal) {
            scale = Math.max(scale, decimal.scale());
        }
    }

    /** Takes in a number's digits, which decide between inputs that declare different types. */
    void measure(Number number) {
        boolean floating = Numbers.isFloating(number);
        if (floating && Double.isNaN(number.doubleValue())) {
            hasNaN = true;
        } else if (floating && Double.isInfinite(number.doubleValue())) {
            hasFloating = true;
            narrowTo(EnumSet.of(Kind.DOUBLE));
        } else if (floating) {
            hasFloating = true;
            countDigits(Numbers.toDecimal(number).stripTrailingZeros());
            narrowTo(holding(Kind.DOUBLE));
        } else if (number instanceof BigDecimal decimal) {
            hasDecimal = true;
            countDigits(decimal);
            narrowTo(holding(Kind.DECIMAL));
        } else {
            narrowTo(kindsOf(number.toString()));
        }
    }

    /** Takes in all that another guess has seen. */
    public void join(TypeGuess other) {
        possible.retainAll(other.possible);
        declared.addAll(other.declared);
        undeclared |= other.undeclared;
        onlyNumbers &= other.onlyNumbers;
        hasNaN |= other.hasNaN;
        hasFloating |= other.hasFloating;
        hasDecimal |= other.hasDecimal;
        printedDoubles &= other.printedDoubles;
        wholeDigits = Math.max(wholeDigits, other.wholeDigits);
        scale = Math.max(scale, other.scale);
    }

    public boolean isEmpty() {
        return !undeclared && declared.isEmpty() && !hasNaN;
    }

    /** Whether only text keeps the values. */
    public boolean isText() {
        // A load asks after every value, so the usual answers come first.
        return !possible.contains(Kind.DOUBLE)
                && !possible.contains(Kind.LONG)
                && !possible.contains(Kind.TIMESTAMP)
                && !possible.contains(Kind.TIMESTAMPTZ)
                && kind() == Kind.STRING;
    }

    public Type type() {
        return isText() ? Type.STRING : type(0);
    }

    /**
     * The type of a gained column. Numbers that no type keeps all of get a decimal, which refuses the misfits. A decimal of
     * amounts, unlike one of whole numbers, gets at least this scale if there is room.
     */
    Type type(int leastScale) {
        if (!undeclared && declared.size() <= 1) {
            return declared.stream().findAny().orElse(hasNaN ? Type.DOUBLE : Type.STRING);
        }
        Kind kind = kind();
        if (kind != Kind.DECIMAL && !(kind == Kind.STRING && onlyNumbers)) {
            return new Type.Simple(kind);
        }
        int wanted = scale > 0 || hasFloating || hasDecimal ? Math.max(scale, leastScale) : 0;
        int room = Math.max(0, Type.Decimal.MAX_PRECISION - wholeDigits);
        return Type.decimal(Type.Decimal.MAX_PRECISION, Math.min(wanted, room));
    }

    /** Whether it has seen a value that is more than the mark of a gap. */
    boolean hasValues() {
        return undeclared || !declared.isEmpty();
    }

    private Kind kind() {
        for (Kind kind : possible) {
            if (kind == Kind.LONG && hasNaN && possible.contains(Kind.DOUBLE)) {
                return Kind.DOUBLE;
            }
            if (kind != Kind.DECIMAL || hasFloating || wholeDigits + scale <= Type.Decimal.MAX_PRECISION) {
                return kind;
            }
        }
        return printedDoubles ? Kind.DOUBLE : Kind.STRING;
    }

    private void narrowTo(Set<Kind> kinds) {
        possible.retainAll(kinds);
        printedDoubles &= kinds.contains(Kind.DOUBLE);
    }

    private static Set<Kind> holding(Kind value) {
        return switch (value) {
            case INT, LONG -> EnumSet.of(Kind.LONG, Kind.DOUBLE, Kind.DECIMAL);
            case FLOAT, DOUBLE -> EnumSet.of(Kind.DOUBLE, Kind.DECIMAL);
            case DATE, TIMESTAMP -> EnumSet.of(value, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);
            default -> EnumSet.of(value);
        };
    }

    private void countDigits(BigDecimal number) {
        // Any more than a decimal has are too many, and an exponent could overflow their sum.
        int tooMany = Type.Decimal.MAX_PRECISION + 1;
        wholeDigits = (int) Math.max(wholeDigits, Math.min(tooMany, (long) number.precision() - number.scale()));
        scale = Math.max(scale, Math.min(tooMany, number.scale()));
    }

    private Set<Kind> kindsOf(String text) {
        Set<Kind> plain = text.length() <= LONGEST_PLAIN ? kindsOfPlain(text.toCharArray(), 0, text.length()) : null;
        if (plain != null) {
            return plain;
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
        TimeText time = SURE_DATE.matcher(text).matches() ? TimeText.read(text) : null;
        if (time == null || time.date().getYear() == 0) {
            return Set.of();
        }
        if (time.time() == null) {
            return OF_DATE;
        }
        return time.zone() == null ? OF_LOCAL_TIME : OF_INSTANT;
    }

    private @Nullable Set<Kind> kindsOfPlain(char[] text, int from, int to) {
        if (to - from >= PlainText.DATE_LENGTH && text[from + 4] == '-') {
            if (to - from == PlainText.DATE_LENGTH) {
                return PlainText.day(text, from) == PlainText.NOT_PLAIN ? null : OF_DATE;
            }
            if (PlainText.micros(text, from, to, false) != PlainText.NOT_PLAIN) {
                return OF_LOCAL_TIME;
            }
            return PlainText.micros(text, from, to, true) == PlainText.NOT_PLAIN ? null : OF_INSTANT;
        }
        int first = from < to && text[from] == '-' ? from + 1 : from;
        int point = PlainText.endOfDigits(text, first, to);
        boolean hasFraction = point < to - 1 && text[point] == '.' && PlainText.endOfDigits(text, point + 1, to) == to;
        if (point == first || (point < to && !hasFraction) || (text[first] == '0' && point > first + 1)) {
            return null;
        }
        if (to - first > DOUBLE_DIGITS && !(hasFraction && Numbers.isShortestOfADouble(text, from, to))) {
            return null;
        }
        wholeDigits = Math.max(wholeDigits, text[first] == '0' ? 0 : point - first);
        scale = Math.max(scale, to - point - 1);
        return hasFraction ? OF_FRACTION : OF_INTEGER;
    }

    private Set<Kind> kindsOfNumber(BigDecimal number, boolean integer) {
        countDigits(number);
        Set<Kind> kinds = EnumSet.of(Kind.DECIMAL);
        if (integer && number.unscaledValue().bitLength() < Long.SIZE) {
            kinds.add(Kind.LONG);
        }

        // A long id that a double happens to hold would still be printed, and compared, as a rounded amount.
        boolean longInteger = integer && number.unscaledValue().bitLength() > 53;
        if (!longInteger && Numbers.isPrintedDouble(number)) {
            kinds.add(Kind.DOUBLE);
        }
        return kinds;
    }
}
