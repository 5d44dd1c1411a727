package io.tidewater.server.settings;

import io.tidewater.api.cluster.Zones;
import io.vertx.core.net.HostAndPort;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * A type of setting and how it is written.
 *
 * @param expected finishes the sentence "write ..."
 * @param parser throws {@link IllegalArgumentException} or {@link ArithmeticException} for text of another kind
 */
public record Kind<T>(String unit, String expected, Function<String, T> parser, Function<T, String> printer) {
    private static final Pattern QUANTITY = Pattern.compile("(\\d+) ?(\\p{Alpha}+)");
    private static final Map<String, Long> MILLIS =
            Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
    private static final Map<String, Long> BYTES =
            Map.of("B", 1L, "KiB", 1L << 10, "MiB", 1L << 20, "GiB", 1L << 30, "TiB", 1L << 40);

    /** A century is as good as never, and twice that still fits a timer's nanoseconds. */
    private static final long LONGEST_MILLIS = Duration.ofDays(36_500).toMillis();

    static final Kind<String> TEXT = new Kind<>("TEXT", "some text", text -> text);
    static final Kind<String> URL = new Kind<>("URL", "a URL without a user name or password", Kind::withoutPassword);
    static final Kind<String> ZONE = new Kind<>("NAME", Zones.SPELLING, text -> {
        check(Zones.isName(text));
        return text;
    });
    static final Kind<Path> PATH = new Kind<>("PATH", "a path", Path::of);
    static final Kind<Boolean> BOOLEAN = new Kind<>("BOOLEAN", "true or false", Kind::truth);
    static final Kind<Integer> COUNT =
            new Kind<>("N", "a whole number above 0", text -> Math.toIntExact(positive(Long.parseLong(text))));
    static final Kind<Integer> COUNT_OR_ZERO = new Kind<>(
            "N", "a whole number", text -> text.equals("0") ? 0 : COUNT.parser().apply(text));
    public static final Kind<Long> SIZE = new Kind<>(
            "SIZE",
            "a size such as 512KiB, 64MiB or 2GiB",
            text -> positive(quantity(text, BYTES)),
            bytes -> inLargestUnit(bytes, BYTES));
    public static final Kind<Duration> DURATION = new Kind<>(
            "DURATION",
            "a duration such as 250ms, 30s, 10m or 1h",
            text -> Duration.ofMillis(Math.min(quantity(text, MILLIS), LONGEST_MILLIS)),
            time -> inLargestUnit(time.toMillis(), MILLIS));

    /** S3 refuses a signature that is to last longer. */
    static final Kind<Duration> LIFE_OF_A_URL = new Kind<>(
            "DURATION",
            "a duration from 1s to 7d",
            text -> Optional.of(DURATION.parser().apply(text))
                    .filter(life -> life.toSeconds() >= 1 && life.compareTo(Duration.ofDays(7)) <= 0)
                    .orElseThrow(IllegalArgumentException::new),
            time -> inLargestUnit(time.toMillis(), MILLIS));

    static final Kind<HostAndPort> ADDRESS =
            new Kind<>("HOST:PORT", "an address such as 127.0.0.1:7400", Kind::address);

    private Kind(String unit, String expected, Function<String, T> parser) {
        this(unit, expected, parser, String::valueOf);
    }

    private static String inLargestUnit(long amount, Map<String, Long> units) {
        var unit = units.entrySet().stream()
                .filter(each -> each.getValue() == 1 || (amount > 0 && amount % each.getValue() == 0))
                .max(Comparator.comparingLong(Map.Entry::getValue))
                .orElseThrow();
        return amount / unit.getValue() + unit.getKey();
    }

    private static long quantity(String text, Map<String, Long> units) {
        var parts = QUANTITY.matcher(text);
        check(parts.matches());
        long unit = units.entrySet().stream()
                .filter(each -> each.getKey().equalsIgnoreCase(parts.group(2)))
                .findAny()
                .orElseThrow(IllegalArgumentException::new)
                .getValue();
        return Math.multiplyExact(Long.parseLong(parts.group(1)), unit);
    }

    private static long positive(long number) {
        check(number > 0);
        return number;
    }

    private static boolean truth(String text) {
        check(text.toLowerCase(Locale.ROOT).matches("true|false"));
        return Boolean.parseBoolean(text);
    }

    private static HostAndPort address(String text) {
        var address = HostAndPort.parseAuthority(text, -1);
        check(address != null && address.port() >= 0 && !address.host().isEmpty());
        return address;
    }

    /** Settings are printed, logged and handed to readers, so a password must not ride in one. On Azure a container's name stands where a user's would. */
    private static String withoutPassword(String url) {
        check(!url.replaceAll("abfss://[\\w-]+@", "").contains("@"));
        return url;
    }

    private static void check(boolean wellFormed) {
        if (!wellFormed) {
            throw new IllegalArgumentException();
        }
    }
}
