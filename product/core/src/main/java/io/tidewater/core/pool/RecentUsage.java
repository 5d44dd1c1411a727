package io.tidewater.core.pool;

import io.tidewater.api.table.TableName;
import java.util.HashMap;
import java.util.Map;

/**
 * How much each namespace, and each table in it, has lately been let in. It forgets by bytes and not by the clock, so a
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

    void add(TableName table, long bytes) {
        all.add(table.namespace(), bytes).add(table, bytes);
        sinceFading += bytes;
        if (sinceFading >= fadeAfterBytes) {
            sinceFading = 0;
            hasFaded = true;
            all.fade();
        }
    }

    /** Whether so many are most of the tables that have lately been let in. It takes some bytes to see them all. */
    boolean areMost(int tables) {
        int known = all.parts.values().stream()
                .mapToInt(namespace -> namespace.parts.size())
                .sum();
        return hasFaded && 2 * tables > known;
    }

    /**
     * From 0 to 1, which is the greediest table of the greediest namespace. A table bears a part of its namespace's
     * greed however little it has had itself, or a namespace could take everything by using ever other tables.
     *
     * @param wanted how much of a turn the table is waiting to send, which tells a quiet one from a flood's next
     */
    double greedOf(TableName table, double wanted) {
        Account namespace = all.parts.get(table.namespace());
        return namespace == null
                ? 0
                : all.ratioOf(table.namespace()) * (1 + Math.min(1, wanted) + 2 * namespace.ratioOf(table)) / 4;
    }
}
