package io.tidewater.client;

import io.tidewater.api.checkpoint.PinnedName;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.table.Position;
import io.tidewater.api.table.TableName;
import java.util.Collections;
import java.util.List;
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

    /** @param glance the read was a count, or a scan with a limit, such as a job makes to report its progress */
    private record Read(Receipt receipt, boolean glance) {
        long order() {
            return Position.parse(receipt.position()).map(Position::number).orElse(Long.MAX_VALUE);
        }
    }

    /** One transaction's view of that. */
    final class Watch {
        private final TableName table;

        /** What the next commit rests on. */
        private @Nullable Read read;

        /** Whether that read was made since the last commit. */
        private boolean fresh;

        private Watch(TableName table) {
            this.table = table;
        }

        /** The pinned name of the receipt that a commit rests on. Until the job reads again, it still works from the same rows. */
        @Nullable
        String forCommit() {
            synchronized (OwnReads.this) {
                fresh = false;
                return read == null ? null : PinnedName.of(read.receipt);
            }
        }

        /** A glance never takes the place of a whole read, whose rows the job may still be working from. */
        private boolean wants(boolean glance) {
            return read == null || (glance == read.glance ? !fresh : read.glance);
        }

        /** Of the reads between two commits, the one with the oldest receipt counts. */
        private void note(Read next) {
            if (read != null && fresh) {
                read = new Read((next.order() < read.order() ? next : read).receipt, next.glance && read.glance);
            } else if (wants(next.glance)) {
                read = next;
                fresh = true;
            }
        }

        void end() {
            synchronized (OwnReads.this) {
                watches.remove(this);
            }
        }
    }

    synchronized Watch watch(TableName table) {
        var watch = new Watch(table);
        watches.add(watch);
        return watch;
    }

    synchronized void noteScan(Receipt receipt, ScanRequest request) {
        watchesOf(receipt.table()).forEach(watch -> watch.note(new Read(receipt, isGlance(request))));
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

    private static boolean isGlance(ScanRequest request) {
        return request.count() || request.limit() != null;
    }

    private Stream<Watch> watchesOf(TableName table) {
        return watches.stream().filter(watch -> watch.table.equals(table));
    }
}
