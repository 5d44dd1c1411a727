package io.tidewater.api.table;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What a namespace holds now, and what it has used over some time.
 *
 * @param bytesHeld its tables' current data files, and its unmerged rows before compression. Files that only history needs are left out
 * @param bytesWritten before compression
 * @param rowsRead by scans. Nodes do not see what stock readers fetch from the store
 * @param storeWrites the nodes' PUT and LIST requests in its tables' folders
 * @param storeReads their GET requests there
 */
public record NamespaceUsage(
        String name,
        long tables,
        long rowsHeld,
        long bytesHeld,
        long rowsWritten,
        long bytesWritten,
        long rowsRead,
        long storeWrites,
        long storeReads) {
    /** Stands for the requests that serve all namespaces: those for logs, packs and heartbeats. No namespace can have this name. */
    public static final String SHARED = "(shared)";

    public static NamespaceUsage held(String name, long tables, long rows, long bytes) {
        return new NamespaceUsage(name, tables, rows, bytes, 0, 0, 0, 0, 0);
    }

    /** One for each name, in order. */
    public static List<NamespaceUsage> sum(Stream<NamespaceUsage> parts) {
        var byName = new TreeMap<String, NamespaceUsage>();
        parts.forEach(part -> byName.merge(part.name, part, NamespaceUsage::plus));
        return List.copyOf(byName.values());
    }

    private NamespaceUsage plus(NamespaceUsage other) {
        return new NamespaceUsage(
                name,
                tables + other.tables,
                rowsHeld + other.rowsHeld,
                bytesHeld + other.bytesHeld,
                rowsWritten + other.rowsWritten,
                bytesWritten + other.bytesWritten,
                rowsRead + other.rowsRead,
                storeWrites + other.storeWrites,
                storeReads + other.storeReads);
    }
}
