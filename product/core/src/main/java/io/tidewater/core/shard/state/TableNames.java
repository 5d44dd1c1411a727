package io.tidewater.core.shard.state;

import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The tables whose homes are in one shard, in order, so that a page of a listing costs what it holds. */
public final class TableNames {
    private static final Comparator<TableName> BY_NAME = Comparator.comparing(TableName::name);

    private final NavigableMap<String, NavigableSet<TableName>> namespaces = new TreeMap<>();

    void add(TableName table) {
        namespaces
                .computeIfAbsent(table.namespace(), _ -> new TreeSet<>(BY_NAME))
                .add(table);
    }

    void remove(TableName table) {
        namespaces.computeIfPresent(
                table.namespace(), (_, tables) -> tables.remove(table) && tables.isEmpty() ? null : tables);
    }

    public List<TableName> page(Call.ListTables call) {
        TableName after = call.after();
        String containing = call.containing() == null ? "" : call.containing().toLowerCase(Locale.ROOT);
        var candidates = call.namespace() == null
                ? namespaces.tailMap(after == null ? "" : after.namespace(), true)
                : namespaces.subMap(call.namespace(), true, call.namespace(), true);
        var page = new ArrayList<TableName>();
        for (var namespace : candidates.entrySet()) {
            if (page.size() >= call.limit()) {
                break;
            }
            int order = after == null ? 1 : namespace.getKey().compareTo(after.namespace());
            if (order > 0 || (order == 0 && !call.onePerNamespace())) {
                (order > 0 ? namespace.getValue() : namespace.getValue().tailSet(after, false))
                        .stream()
                                .filter(table -> containing.isEmpty()
                                        || table.toString()
                                                .toLowerCase(Locale.ROOT)
                                                .contains(containing))
                                .limit(call.onePerNamespace() ? 1 : call.limit() - page.size())
                                .forEach(page::add);
            }
        }
        return page;
    }
}
