package io.tidewater.client;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.table.Position;
import io.tidewater.api.table.TableName;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Notes what a client reads of the tables on which it has transactions open. A replacement is then checked against that, so that
 * it removes no row which its job never saw. Thread-safe.
 */
final class OwnReads {
    /** Weak, since a program may forget to close a transaction. */
    private final Set<Watch> watches = Collections.newSetFromMap(new WeakHashMap<>());

    /**
     * What one transaction has read. Nothing says which read a commit was made from, so the oldest counts. The exception is a filter
     * that the transaction has replaced already. Earlier reads show rows that are gone, so the oldest read since that commit counts.
     */
    final class Watch {
        private final TableName table;
        private final Oldest ever = new Oldest();
        private final Map<String, Oldest> sinceReplacing = new HashMap<>();
        private boolean hasWholeRead;

        private Watch(TableName table) {
            this.table = table;
        }

        /** The receipt to check a replacement against, or null if the table has not been read. */
        @Nullable
        Receipt forReplacing(String filter) {
            synchronized (OwnReads.this) {
                Oldest since = sinceReplacing.get(filter);
                return since == null || since.receipt == null ? ever.receipt : since.receipt;
            }
        }

        void replaced(String filter) {
            synchronized (OwnReads.this) {
                sinceReplacing.put(filter, new Oldest());
            }
        }

        /** A glance never takes the place of a whole read, whose rows the job may still be working from. */
        private Stream<Oldest> affectedBy(boolean glance) {
            return Stream.concat(
                    Stream.of(ever), glance && hasWholeRead ? Stream.empty() : sinceReplacing.values().stream());
        }

        private boolean wants(boolean glance) {
            return affectedBy(glance).anyMatch(oldest -> oldest.receipt == null);
        }

        private void note(Receipt receipt, boolean glance) {
            affectedBy(glance).forEach(oldest -> oldest.note(receipt));
            hasWholeRead |= !glance;
        }

        void end() {
            synchronized (OwnReads.this) {
                watches.remove(this);
            }
        }
    }

    private static final class Oldest {
        private @Nullable Receipt receipt;

        void note(Receipt next) {
            if (receipt == null || orderOf(next) < orderOf(receipt)) {
                receipt = next;
            }
        }

        private static long orderOf(Receipt receipt) {
            return Position.parse(receipt.position()).map(Position::number).orElse(Long.MAX_VALUE);
        }
    }

    synchronized Watch watch(TableName table) {
        var watch = new Watch(table);
        watches.add(watch);
        return watch;
    }

    synchronized void noteScan(Receipt receipt, ScanRequest request) {
        watchesOf(receipt.table()).forEach(watch -> watch.note(receipt, isGlance(request)));
    }

    /** The client has taken this receipt, and may give it to another engine. */
    Receipt note(Receipt receipt) {
        noteScan(receipt, ScanRequest.all());
        return receipt;
    }

    List<Receipt> note(List<Receipt> receipts) {
        receipts.forEach(this::note);
        return receipts;
    }

    /** Whether a scan of the live table, which has no receipt, needs one from just before it. */
    synchronized boolean needsReceipt(TableName table, ScanRequest request) {
        return watchesOf(table).anyMatch(watch -> watch.wants(isGlance(request)));
    }

    /** A count, or a scan with a limit, such as a job makes to report its progress. */
    private static boolean isGlance(ScanRequest request) {
        return request.count() || request.limit() != null;
    }

    private Stream<Watch> watchesOf(TableName table) {
        return watches.stream().filter(watch -> watch.table.equals(table));
    }
}
