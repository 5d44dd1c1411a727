package io.tidewater.core.format;

import io.tidewater.store.Buckets;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one bucket holds of one shard: segments of its log, its snapshots and its packs.
 *
 * @param bucket absent for the bucket in which the shard's log began
 */
public record LogFolder(String shard, @Nullable Integer bucket) {
    /** With a bucket's number after it, the part of a key that names that bucket. */
    static final String IN = "in-";

    private static final String MARKER = "-elsewhere";

    /** Sorts after whatever may follow a position in a key. */
    private static final String LAST = "z";

    public static LogFolder firstOf(ShardId shard) {
        return new LogFolder(shard.name(), null);
    }

    /** The same shard's folder in that bucket. */
    public LogFolder in(int number, Buckets buckets) {
        var first = new LogFolder(shard, null);
        return first.numberAmong(buckets) == number ? first : new LogFolder(shard, number);
    }

    public List<LogFolder> inEach(Buckets buckets) {
        return IntStream.range(0, buckets.known())
                .mapToObj(number -> in(number, buckets))
                .toList();
    }

    public int numberAmong(Buckets buckets) {
        return bucket == null ? buckets.numberOf(log()).orElseThrow() : bucket;
    }

    public String log() {
        return under(Keys.SHARDS) + "log/";
    }

    /** A listing that starts after this gives the later positions of every segment here. */
    public String logAfter(long position) {
        return log() + Keys.position(position) + LAST;
    }

    /** See {@link Keys#trialBeside}. */
    public String trial() {
        return log() + Keys.position(0);
    }

    public String snapshots() {
        return under(Keys.SHARDS) + "snapshots/";
    }

    public String snapshot(long position) {
        return snapshots() + Keys.position(position);
    }

    /** An empty object among the snapshots, which stands for one that lies in another folder. */
    public String marker(long position) {
        return snapshot(position) + MARKER;
    }

    public static boolean isMarker(String key) {
        return key.endsWith(MARKER);
    }

    /** A listing that starts after this gives the later snapshots and markers. */
    public String snapshotsAfter(long position) {
        return snapshot(position) + LAST;
    }

    public String uploads(long epoch) {
        return uploads() + epoch + "/";
    }

    /** The uploads of every epoch. */
    public String uploads() {
        return under(Keys.UPLOADS);
    }

    private String under(String top) {
        return top + shard + "/" + (bucket == null ? "" : IN + bucket + "/");
    }
}
