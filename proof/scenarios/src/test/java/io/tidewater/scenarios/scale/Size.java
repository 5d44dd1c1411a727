package io.tidewater.scenarios.scale;

import com.google.errorprone.annotations.FormatMethod;
import io.tidewater.cluster.ClusterOptions;
import io.tidewater.scenarios.rig.Rig;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Each scenario has a full size, and a small one that fits two cores. */
final class Size {
    static final boolean FULL = Boolean.getBoolean("scenarios.full");

    private Size() {}

    static <T> T pick(T small, T full) {
        return FULL ? full : small;
    }

    /** At full size, three nodes on a store with S3's delays. */
    static ClusterOptions cluster(Path dir, Map<String, String> settings) {
        return (FULL ? ClusterOptions.in(dir) : Rig.brief(dir))
                .withNodes(pick(2, 3))
                .withBlobProfile(pick("none", "s3"))
                .withNodeSettings(settings);
    }

    /** For a scenario that counts work exactly: a busy test machine must not cause a takeover, which repeats some. */
    static ClusterOptions steadyCluster(Path dir, Map<String, String> settings) {
        var all = new HashMap<>(settings);
        if (!FULL) {
            all.put("failure-timeout", "10s");
        }
        return cluster(dir, all);
    }

    @FormatMethod
    static void report(String format, Object... values) {
        if (FULL) {
            System.out.println(format.formatted(values));
        }
    }
}
