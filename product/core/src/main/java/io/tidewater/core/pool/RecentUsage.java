package io.tidewater.core.pool;

import io.tidewater.api.table.TableName;
import io.tidewater.core.lease.RowMemory.Writer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How much each namespace, each table in it, and each token that writes to that table has lately been let in. It forgets by bytes and not by the clock, so a
 * node that stands still keeps its view of who filled it.
 */
final class RecentUsage {
    /** The node's account is the parent of the namespaces', and so on down to the writers'. */
    private static final class Account {
        final @Nullable Account parent;
        long bytes;
        long mostOfAPart;

        Account(@Nullable Account parent) {
            this.parent = parent;
        }

        void add(long more) {
            for (Account part = this; part.parent != null; part = part.parent) {
                part.bytes += more;
                part.parent.mostOfAPart = Math.max(part.parent.mostOfAPart, part.bytes);
            }
        }

        /** Against the largest of its parent's parts. */
        double ratio() {
            return parent == null ? 1 : (double) bytes / parent.mostOfAPart;
        }

        /** Returns whether nothing is left. A part never has more than its parent, so it goes no later. */
        boolean fade() {
            bytes = bytes * 7 / 8;
            mostOfAPart = mostOfAPart * 7 / 8;
            return bytes == 0;
        }
    }

    private final Account all = new Account(null);
    private final Map<String, Account> namespaces = new HashMap<>();
    private final Map<TableName, Account> tables = new HashMap<>();
    private final Map<Writer, Account> writers = new HashMap<>();
    private final long fadeAfterBytes;
    private long sinceFading;
    private boolean hasFaded;

    // An append asks several times, and only while the node is short of time or memory. So it must not pay for each.
    private @Nullable Writer lastWriter;
    private @Nullable Account lastAccount;

    /** @param fadeAfterBytes an eighth is forgotten each time that so many bytes have been let in */
    RecentUsage(long fadeAfterBytes) {
        this.fadeAfterBytes = fadeAfterBytes;
    }

    void add(Writer writer, long bytes) {
        Account account = find(writer);
        if (account == null) {
            Account namespace = namespaces.computeIfAbsent(writer.table().namespace(), _ -> new Account(all));
            account = new Account(tables.computeIfAbsent(writer.table(), _ -> new Account(namespace)));
            writers.put(writer, account);
            lastAccount = account;
        }
        account.add(bytes);
        sinceFading += bytes;
        if (sinceFading >= fadeAfterBytes) {
            sinceFading = 0;
            hasFaded = true;
            all.fade();
            namespaces.values().removeIf(Account::fade);
            tables.values().removeIf(Account::fade);
            writers.values().removeIf(Account::fade);
            lastWriter = null;
        }
    }

    private @Nullable Account find(Writer writer) {
        if (!writer.equals(lastWriter)) {
            lastWriter = writer;
            lastAccount = writers.get(writer);
        }
        return lastAccount;
    }

    /** Whether at most half of the tables have lately had over a third of what the busiest has. */
    boolean areFewBusy() {
        long most = 0;
        for (Account namespace : namespaces.values()) {
            most = Math.max(most, namespace.mostOfAPart);
        }
        int busyLessQuiet = 0;
        for (Account table : tables.values()) {
            busyLessQuiet += 3 * table.bytes > most ? 1 : -1;
        }
        return busyLessQuiet <= 0;
    }

    /** Whether so many are most of the tables that have lately been let in. It takes some bytes to see them all. */
    boolean areMost(int count) {
        return hasFaded && 2 * count > tables.size();
    }

    /**
     * From 0 to 1, which is the greediest token of the greediest table of the greediest namespace. A table bears a part of its namespace's
     * greed however little it has had itself, or a namespace could take everything by using ever other tables.
     *
     * @param wanted how much of a turn the table is waiting to send, which tells a quiet one from a flood's next
     */
    double greedOf(Writer writer, double wanted) {
        Account account = find(writer);
        Account table = account == null ? null : account.parent;
        Account namespace = table == null ? namespaces.get(writer.table().namespace()) : table.parent;
        if (namespace == null) {
            return 0;
        }
        double own = account == null || table == null ? 0 : table.ratio() * account.ratio();
        return namespace.ratio() * (1 + Math.min(1, wanted) + 2 * own) / 4;
    }
}
