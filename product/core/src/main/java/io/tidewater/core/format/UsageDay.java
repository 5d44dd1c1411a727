package io.tidewater.core.format;

import io.tidewater.api.table.NamespaceUsage;
import java.time.LocalDate;
import java.util.List;

/** What each namespace has used of one run of a node, on one day in UTC. */
@Since(5)
public record UsageDay(List<Used> namespaces) {
    public static final int LEVEL = 5;
    public static final String FOLDER = "usage/";

    /** The flows of a {@link NamespaceUsage}, as they are stored. */
    public record Used(
            String name, long rowsWritten, long bytesWritten, long rowsRead, long storeWrites, long storeReads) {}

    /** It sorts before the keys of that day, and after those of earlier ones. */
    public static String startOf(LocalDate day) {
        return FOLDER + day;
    }

    public static String keyOf(LocalDate day, String run) {
        return startOf(day) + "/" + run;
    }

    public static byte[] encode(List<NamespaceUsage> all) {
        return Envelope.USAGE.write(
                new UsageDay(all.stream()
                        .map(each -> new Used(
                                each.name(),
                                each.rowsWritten(),
                                each.bytesWritten(),
                                each.rowsRead(),
                                each.storeWrites(),
                                each.storeReads()))
                        .toList()),
                LEVEL);
    }

    public static List<NamespaceUsage> decode(String key, byte[] bytes) {
        return Envelope.USAGE.read(key, bytes, UsageDay.class).namespaces.stream()
                .map(each -> new NamespaceUsage(
                        each.name,
                        0,
                        0,
                        0,
                        each.rowsWritten,
                        each.bytesWritten,
                        each.rowsRead,
                        each.storeWrites,
                        each.storeReads))
                .toList();
    }
}
