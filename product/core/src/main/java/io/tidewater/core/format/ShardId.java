package io.tidewater.core.format;

import io.tidewater.api.cluster.HashSpace;
import io.tidewater.api.cluster.Route;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A shard: the positions from {@code start} up to {@code end}. The first shards are named by number, and a split adds
 * {@code a} for the lower half and {@code b} for the upper.
 */
public record ShardId(String name, long start, long end) {
    private static final Pattern NAME = Pattern.compile("[0-9]{3}[ab]{0,20}");
    private static final int ROOT_DIGITS = 3;

    public static ShardId root(int index, int roots) {
        return new ShardId(
                Keys.padded(index, ROOT_DIGITS), HashSpace.SIZE * index / roots, HashSpace.SIZE * (index + 1) / roots);
    }

    public static ShardId parse(String name, int roots) {
        if (!NAME.matcher(name).matches() || Integer.parseInt(name, 0, ROOT_DIGITS, 10) >= roots) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "this cluster has no shard \"" + name + "\"");
        }
        ShardId shard = root(Integer.parseInt(name, 0, ROOT_DIGITS, 10), roots);
        for (int i = ROOT_DIGITS; i < name.length(); i++) {
            shard = shard.children().get(name.charAt(i) - 'a');
        }
        return shard;
    }

    /** The share of the hash space that the shard with this name has. */
    public static double shareOf(String name, int roots) {
        return Math.scalb(1.0 / roots, ROOT_DIGITS - name.length());
    }

    public List<ShardId> children() {
        long middle = (start + end) / 2;
        return List.of(new ShardId(name + "a", start, middle), new ShardId(name + "b", middle, end));
    }

    public Optional<ShardId> parent(int roots) {
        return name.length() == ROOT_DIGITS
                ? Optional.empty()
                : Optional.of(parse(name.substring(0, name.length() - 1), roots));
    }

    public boolean canSplit() {
        return NAME.matcher(name + "a").matches();
    }

    public String rootName() {
        return rootOf(name);
    }

    static String rootOf(String name) {
        return name.substring(0, ROOT_DIGITS);
    }

    /** Of all the descendants of one first shard, exactly one starts where it did. */
    public boolean startsItsRoot() {
        return name.indexOf('b') < 0;
    }

    public boolean contains(long position) {
        return start <= position && position < end;
    }

    public Route routeTo(@Nullable String address) {
        return new Route(name, start, end, address);
    }

    @Override
    public String toString() {
        return name;
    }
}
