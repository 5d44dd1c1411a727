package io.tidewater.lake.keys;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.PrimaryKey;
import io.tidewater.api.table.TableName;
import io.tidewater.lake.iceberg.Metadata;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a table with a primary key remembers of its past, in the properties of each version.
 *
 * @param horizon the newest stamp of a standing row that has left the table other than by a newer row of its key (rule K6). A follower
 *     who has not come so far would never hear of that row, and would keep the key's older one
 * @param marks by when markers had been committed, oldest first. Rows have stamps but no times, so markers expire by these
 */
public record KeyHistory(long horizon, List<Mark> marks) {

    private static final String KEY = Metadata.PRIMARY_KEY;
    private static final String HORIZON = "tidewater.horizon";
    private static final String MARKS = "tidewater.marker-times";

    /** Commits share a mark for this fraction of the time that markers are kept, so a version has about this many. */
    private static final int MARKS_IN_KEPT_TIME = 16;

    /** Every marker with a stamp up to this one was committed by that time. */
    public record Mark(long stamp, long byMillis) {}

    public static KeyHistory in(Map<String, String> properties) {
        return new KeyHistory(
                Long.parseLong(properties.getOrDefault(HORIZON, "0")),
                Stream.ofNullable(properties.get(MARKS))
                        .flatMap(listed -> Arrays.stream(listed.split(",", -1)))
                        .map(mark -> mark.split(":", -1))
                        .map(parts -> new Mark(Long.parseLong(parts[0]), Long.parseLong(parts[1])))
                        .toList());
    }

    /** The key that a version's properties name, so that its files can be checked without its table's definition. */
    public static Optional<PrimaryKey> keyIn(Map<String, String> properties) {
        return Optional.ofNullable(properties.get(KEY))
                .map(json -> Metadata.parse(KEY, json.getBytes(StandardCharsets.UTF_8), PrimaryKey.class));
    }

    static Map<String, String> naming(PrimaryKey key, Map<String, String> others) {
        var properties = new LinkedHashMap<>(others);
        properties.computeIfAbsent(KEY, _ -> new String(Metadata.toJson(key), StandardCharsets.UTF_8));
        return properties;
    }

    /** The properties, with this history in place of their own. */
    public Map<String, String> listedIn(Map<String, String> others) {
        var properties = new LinkedHashMap<>(others);
        if (horizon > 0) {
            properties.put(HORIZON, Long.toString(horizon));
        }
        if (!marks.isEmpty()) {
            properties.put(
                    MARKS,
                    marks.stream().map(mark -> mark.stamp + ":" + mark.byMillis).collect(Collectors.joining(",")));
        }
        return properties;
    }

    /** After standing rows with stamps up to this one have been removed. */
    public KeyHistory forgetting(long stamp) {
        return new KeyHistory(Math.max(horizon, stamp), marks);
    }

    /** After a commit with this stamp has added markers. */
    KeyHistory withMarkers(long stamp, long nowMillis, Duration keep) {
        var all = new ArrayList<>(marks);
        long byMillis = !all.isEmpty() && all.getLast().byMillis >= nowMillis
                ? all.removeLast().byMillis
                : nowMillis + keep.toMillis() / MARKS_IN_KEPT_TIME;
        all.add(new Mark(stamp, byMillis));
        // A later mark stands for the earlier ones too, so dropping one only makes its markers last longer.
        while (all.size() > 2 * MARKS_IN_KEPT_TIME
                || (all.size() > 1 && all.get(1).byMillis <= nowMillis - keep.toMillis())) {
            all.removeFirst();
        }
        return new KeyHistory(horizon, all);
    }

    /** Markers with stamps up to the one that this returns have been kept for long enough. */
    long expiredThrough(long nowMillis, Duration keep) {
        return marks.stream()
                .filter(mark -> mark.byMillis <= nowMillis - keep.toMillis())
                .mapToLong(Mark::stamp)
                .max()
                .orElse(0);
    }

    /** Fails as {@link ErrorCode#BAD_POSITION} unless the rows after this stamp are all that has changed since it. */
    public void requireChangesSince(long stamp, TableName table) {
        if (stamp < horizon) {
            throw new TidewaterException(
                    ErrorCode.BAD_POSITION,
                    table
                            + " no longer has every change since that position: a deleted key was forgotten after keep-deletes, or a"
                            + " filter or the retention has removed a newer row. Discard your copy, and read the table afresh");
        }
    }
}
