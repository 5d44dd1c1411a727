package io.tidewater.core.pool;

import io.tidewater.api.table.TableName;
import io.tidewater.core.lease.RowMemory.Writer;
import java.util.HashMap;
import java.util.Map;

/**
 * How much each namespace, each table in it, and each token that writes to that table has lately been let in. It forgets by bytes and not by the clock, so a
 * node that stands still keeps its view of who filled it.
 */
final class RecentUsage {
    private static final class Account {
        final Map<Object, Account> parts = new HashMap<>();
        long bytes;
        long mostOfAPart;

        Account add(Object key, long more) {
            Account part = parts.computeIfAbsent(key, _ -> new Account());
            part.bytes += more;
            mostOfAPart = Math.max(mostOfAPart, part.bytes);
            return part;
        }

        double ratioOf(Object key) {
            Account part = parts.get(key);
            return part == null ? 0 : (double) part.bytes / mostOfAPart;
        }

        void fade() {
            bytes = bytes * 7 / 8;
            mostOfAPart = mostOfAPart * 7 / 8;
            parts.values().forEach(Account::fade);
            parts.values().removeIf(part -> part.bytes == 0);
        }
    }

    private final Account all = new Account();
    private final long fadeAfterBytes;
    private long sinceFading;
    private boolean hasFaded;

    /** @param fadeAfterBytes an eighth is forgotten each time that so many bytes have been let in */
    RecentUsage(long fadeAfterBytes) {
        this.fadeAfterBytes = fadeAfterBytes;
    }

    void add(Writer writer, long bytes) {
        TableName table = writer.table();
        all.add(table.namespace(), bytes).add(table, bytes).add(writer, bytes);
        sinceFading += bytes;
        if (sinceFading >= fadeAfterBytes) {
            sinceFading = 0;
            hasFaded = true;
            all.fade();
        }
    }

    /** Whether at most half of the tables have lately had over a third of what the busiest has. */
    boolean areFewBusy() {
        long most = 0;
        for (Account namespace : all.parts.values()) {
            most = Math.max(most, namespace.mostOfAPart);
        }
        int busyLessQuiet = 0;
        for (Account namespace : all.parts.values()) {
            for (Account table : namespace.parts.values()) {
                busyLessQuiet += 3 * table.bytes > most ? 1 : -1;
            }
        }
        return busyLessQuiet <= 0;
    }

    /** Whether so many are most of the tables that have lately been let in. It takes some bytes to see them all. */
    boolean areMost(int tables) {
        int known = all.parts.values().stream()
                .mapToInt(namespace -> namespace.parts.size())
                .sum();
        return hasFaded && 2 * tables > known;
    }

    /**
     * From 0 to 1, which is the greediest token of the greediest table of the greediest namespace. A table bears a part of its namespace's
     * greed however little it has had itself, or a namespace could take everything by using ever other tables.
     *
     * @param wanted how much of a turn the table is waiting to send, which tells a quiet one from a flood's next
     */
    double greedOf(Writer writer, double wanted) {
        TableName table = writer.table();
        Account namespace = all.parts.get(table.namespace());
        if (namespace == null) {
            return 0;
        }
        Account tokens = namespace.parts.get(table);
        double own = tokens == null ? 0 : namespace.ratioOf(table) * tokens.ratioOf(writer);
        return all.ratioOf(table.namespace()) * (1 + Math.min(1, wanted) + 2 * own) / 4;
    }
}
