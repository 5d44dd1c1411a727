package io.tidewater.core.shard.state;

import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The tables whose homes are in one shard, in order, so that a page of a listing costs what it holds. */
public final class TableNames {
    private static final Comparator<TableName> BY_NAME = Comparator.comparing(TableName::name);

    private final NavigableMap<String, NavigableSet<TableName>> namespaces = new TreeMap<>();

    /** The names that have a capital letter, by their folded namespace and then their folded name. */
    private final Map<String, Map<String, Set<TableName>>> capitalised = new TreeMap<>();

    /** The namespaces that have a capital letter, by their folded name. Some may have no table any more. */
    private final Map<String, Set<String>> spellings = new HashMap<>();

    void add(TableName table) {
        TableName folded = table.folded();
        if (!folded.equals(table)) {
            capitalised
                    .computeIfAbsent(folded.namespace(), _ -> new HashMap<>())
                    .computeIfAbsent(folded.name(), _ -> new TreeSet<>())
                    .add(table);
            spellings.computeIfAbsent(folded.namespace(), _ -> new TreeSet<>()).add(table.namespace());
        }
        namespaces
                .computeIfAbsent(table.namespace(), _ -> new TreeSet<>(BY_NAME))
                .add(table);
    }

    void remove(TableName table) {
        TableName folded = table.folded();
        Map<String, Set<TableName>> byName = capitalised.get(folded.namespace());
        if (byName != null) {
            byName.computeIfPresent(
                    folded.name(), (_, tables) -> tables.remove(table) && tables.isEmpty() ? null : tables);
            if (byName.isEmpty()) {
                capitalised.remove(folded.namespace());
                spellings.remove(folded.namespace());
            }
        }
        namespaces.computeIfPresent(
                table.namespace(), (_, tables) -> tables.remove(table) && tables.isEmpty() ? null : tables);
    }

    /** The folded namespaces of the tables that have a capital letter in either part of their name. */
    public List<String> mixedCaseNamespaces() {
        return List.copyOf(capitalised.keySet());
    }

    /** Every table that has this name but for letter case, and one table of each spelling of its namespace. */
    public List<TableName> spellingsOf(TableName table) {
        TableName folded = table.folded();
        var found = new ArrayList<>(
                capitalised.getOrDefault(folded.namespace(), Map.of()).getOrDefault(folded.name(), Set.of()));
        NavigableSet<TableName> inLowerCase = namespaces.get(folded.namespace());
        if (inLowerCase != null) {
            found.add(inLowerCase.contains(folded) ? folded : inLowerCase.first());
        }
        for (String spelling : spellings.getOrDefault(folded.namespace(), Set.of())) {
            NavigableSet<TableName> tables = namespaces.get(spelling);
            if (tables != null) {
                found.add(tables.first());
            }
        }
        return found;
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
