package io.tidewater.client;

import io.tidewater.api.checkpoint.PinnedName;
import io.tidewater.api.checkpoint.Receipt;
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

    /** One transaction's view of that. */
    final class Watch {
        private final TableName table;

        /** The pinned name of the first receipt that the client has used since the last commit. */
        private @Nullable String first;

        private @Nullable String earlier;

        private Watch(TableName table) {
            this.table = table;
        }

        /** The receipt that a commit rests on. Without a new one, the job still works from the last. */
        @Nullable
        String forCommit() {
            synchronized (OwnReads.this) {
                earlier = first == null ? earlier : first;
                first = null;
                return earlier;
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

    /** The client is scanning this receipt, or has taken it and may give it to another engine. */
    synchronized Receipt note(Receipt receipt) {
        waitingFor(receipt.table()).forEach(watch -> watch.first = PinnedName.of(receipt));
        return receipt;
    }

    List<Receipt> note(List<Receipt> receipts) {
        receipts.forEach(this::note);
        return receipts;
    }

    /** Whether a scan of the live table, which has no receipt, needs one from just before it. */
    synchronized boolean needsReceipt(TableName table) {
        return waitingFor(table).findAny().isPresent();
    }

    private Stream<Watch> waitingFor(TableName table) {
        return watches.stream().filter(watch -> watch.first == null && watch.table.equals(table));
    }
}
