package io.tidewater.core.runtime;

import io.tidewater.api.table.NamespaceUsage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What each namespace has used of this node since that was last taken. Thread-safe. */
public final class UsageMeter {
    /** Beyond this it starts afresh. A table makes itself known again with its next upload or scan. */
    private static final int MOST_FOLDERS = 200_000;

    private static final class Tally {
        final AtomicLong rowsWritten = new AtomicLong();
        final AtomicLong bytesWritten = new AtomicLong();
        final AtomicLong rowsRead = new AtomicLong();
        final AtomicLong storeWrites = new AtomicLong();
        final AtomicLong storeReads = new AtomicLong();

        NamespaceUsage take(String name) {
            return new NamespaceUsage(
                    name,
                    0,
                    0,
                    0,
                    rowsWritten.getAndSet(0),
                    bytesWritten.getAndSet(0),
                    rowsRead.getAndSet(0),
                    storeWrites.getAndSet(0),
                    storeReads.getAndSet(0));
        }
    }

    private final Map<String, Tally> byNamespace = new ConcurrentHashMap<>();
    private final Map<String, Tally> byFolder = new ConcurrentHashMap<>();
    private final Tally shared = of(NamespaceUsage.SHARED);

    public void wrote(String namespace, long rows, long bytes) {
        Tally tally = of(namespace);
        tally.rowsWritten.addAndGet(rows);
        tally.bytesWritten.addAndGet(bytes);
    }

    public void read(String namespace, long rows) {
        of(namespace).rowsRead.addAndGet(rows);
    }

    /** A table's folders are named by a hash, so their keys do not show the namespace. */
    public void noteFolders(String stem, String namespace) {
        if (!byFolder.containsKey(stem)) {
            if (byFolder.size() >= MOST_FOLDERS) {
                byFolder.clear();
            }
            byFolder.put(stem, of(namespace));
        }
    }

    /** Counts a request to the store. {@code stem} is that of the table's folders which it is for, if any. */
    public void requested(@Nullable String stem, boolean isWrite) {
        Tally tally = stem == null ? shared : byFolder.getOrDefault(stem, shared);
        (isWrite ? tally.storeWrites : tally.storeReads).incrementAndGet();
    }

    /** Leaves out the namespaces that have used nothing. */
    public List<NamespaceUsage> take() {
        return byNamespace.entrySet().stream()
                .map(entry -> entry.getValue().take(entry.getKey()))
                .filter(used -> !used.equals(NamespaceUsage.held(used.name(), 0, 0, 0)))
                .toList();
    }

    private Tally of(String namespace) {
        return byNamespace.computeIfAbsent(namespace, _ -> new Tally());
    }
}
