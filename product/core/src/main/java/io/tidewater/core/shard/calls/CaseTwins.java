package io.tidewater.core.shard.calls;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.job.JobName;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.ShardState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Refuses a new table whose name, or namespace, differs from an existing one only in letter case. SQL engines fold names, and
 * would read one table for the other.
 *
 * <p>Such twins hash to different shards, so finding one means asking every shard. But one of any two has a capital letter. The
 * first such name therefore marks its namespace on every shard, and only a creation in a marked namespace asks the others.
 * Elsewhere a creation still depends on no second shard.
 *
 * <p>A creation is listed as <em>beginning</em> before it looks at the mark or asks anybody, and until its record is applied. So of
 * two twins that race, at least one finds the other. The list need not be stored, since a new owner's claim ends those creations.
 */
public final class CaseTwins {
    private static final int LEVEL = 5;
    private static final int MOST_IN_A_SEARCH = 1000;
    private static final Duration BETWEEN_MARKINGS = Duration.ofSeconds(5);

    /** What all shards have answered to one search. */
    private record Found(Set<TableName> existing, Set<TableName> beginning) {}

    /** The names that share one search, and its result. */
    private record Search(List<TableName> names, CompletableFuture<Found> found) {}

    private final ShardContext context;
    private final ShardState state;

    /** With the number of calls that are creating each. */
    private final Map<TableName, Integer> beginning = new LinkedHashMap<>();

    /** The first is under way. A name joins only a later one, since shards may have answered the first before it began. */
    private final List<Search> searches = new ArrayList<>();

    private boolean markingIsDue;

    public CaseTwins(ShardContext context) {
        this.context = context;
        this.state = context.state();
    }

    /** Runs {@code create} unless the table has a twin. */
    CompletableFuture<Void> unlessTwin(TableName table, Supplier<CompletableFuture<Void>> create) {
        beginning.merge(table, 1, Integer::sum);
        return Futures.done()
                .thenCompose(_ -> check(table))
                .thenCompose(_ -> create.get())
                .whenComplete((_, _) -> {
                    beginning.computeIfPresent(table, (_, calls) -> calls == 1 ? null : calls - 1);
                    if (!table.equals(table.folded())) {
                        markEarlierTables();
                    }
                });
    }

    public CompletableFuture<Reply> answer(Call.FindSpellings call) {
        Set<String> namespaces = call.tables().stream()
                .map(table -> TableName.folded(table.namespace()))
                .collect(Collectors.toSet());
        return context.log()
                .confirm()
                .thenApply(_ -> new Reply.Spellings(
                        call.tables().stream()
                                .flatMap(table -> state.names().spellingsOf(table).stream())
                                .distinct()
                                .toList(),
                        beginning.keySet().stream()
                                .filter(table -> namespaces.contains(TableName.folded(table.namespace())))
                                .toList(),
                        state.shard().end()));
    }

    /** Marks the namespaces of tables that were created below level 5, or restored, as soon as the level allows. */
    public void markEarlierTables() {
        if (markingIsDue || unmarked().isEmpty()) {
            return;
        }
        markingIsDue = true;
        List<String> namespaces = isInForce() ? unmarked() : List.of();
        Futures.all(namespaces.stream().map(this::mark).toList())
                .whenComplete((_, _) -> context.chores().after(BETWEEN_MARKINGS, () -> {
                    markingIsDue = false;
                    markEarlierTables();
                }));
    }

    private List<String> unmarked() {
        return state.names().mixedCaseNamespaces().stream()
                .filter(namespace -> !isMarked(namespace))
                .toList();
    }

    /** The tables that keep jobs are exempt. Otherwise one job opened as {@code Air.enrich} would keep {@code air} from having any. */
    private CompletableFuture<Void> check(TableName table) {
        TableName folded = table.folded();
        if (!isInForce()
                || table.namespace().equals(JobName.RECORDS)
                || (table.equals(folded) && !isMarked(folded.namespace()))) {
            return Futures.done();
        }
        // This shard may have the mark before the others do, so a name with capitals always waits for them.
        CompletableFuture<?> marked = table.equals(folded) ? Futures.done() : mark(folded.namespace());
        return marked.thenCompose(_ -> search(table)).thenAccept(found -> judge(table, found));
    }

    private boolean isInForce() {
        return context.env().level().current() >= LEVEL;
    }

    private boolean isMarked(String namespace) {
        return state.rulesOf(namespace).mixedCase() != null;
    }

    private CompletableFuture<Reply.Namespace> mark(String namespace) {
        return context.call(new Call.MarkMixedCase(namespace, state.incarnation()));
    }

    private CompletableFuture<Found> search(TableName table) {
        if (searches.size() < 2 || searches.getLast().names.size() == MOST_IN_A_SEARCH) {
            searches.add(new Search(new ArrayList<>(), new CompletableFuture<>()));
        }
        Search search = searches.getLast();
        search.names.add(table);
        if (searches.size() == 1) {
            runFirstSearch();
        }
        return search.found;
    }

    private void runFirstSearch() {
        Search search = searches.getFirst();
        List<TableName> names = List.copyOf(search.names);
        var found = new Found(new TreeSet<>(), new TreeSet<>());
        EveryShard.from(
                        0,
                        position -> context.call(new Call.FindSpellings(position, names, state.incarnation()))
                                .thenApply(shard -> {
                                    found.existing.addAll(shard.existing());
                                    found.beginning.addAll(shard.beginning());
                                    return shard.end();
                                }))
                .whenComplete((_, failure) -> {
                    searches.removeFirst();
                    if (!searches.isEmpty()) {
                        runFirstSearch();
                    }
                    if (failure == null) {
                        search.found.complete(found);
                    } else {
                        search.found.completeExceptionally(failure);
                    }
                });
    }

    /** Two spellings of a namespace that both date from before this rule can each still gain tables. */
    private static void judge(TableName table, Found found) {
        boolean namespaceIsNew =
                found.existing.stream().noneMatch(other -> other.namespace().equals(table.namespace()));
        for (TableName other : found.existing) {
            if (namespaceIsNew && areTwins(other.namespace(), table.namespace())) {
                throw twin("namespace", table.namespace(), other.namespace());
            }
            if (areTwins(other, table)) {
                throw twin("table", table, other);
            }
        }
        for (TableName other : found.beginning) {
            if (areTwins(other, table) || (namespaceIsNew && areTwins(other.namespace(), table.namespace()))) {
                throw new TidewaterException(
                        ErrorCode.BUSY, "a name that differs from \"" + table + "\" only in case is being created");
            }
        }
    }

    private static boolean areTwins(TableName one, TableName other) {
        return one.name().equalsIgnoreCase(other.name())
                && one.namespace().equalsIgnoreCase(other.namespace())
                && !one.equals(other);
    }

    private static boolean areTwins(String one, String other) {
        return one.equalsIgnoreCase(other) && !one.equals(other);
    }

    /** Not {@code table_exists}, on which a client goes on to use the name that it asked for. */
    private static TidewaterException twin(String kind, Object wanted, Object existing) {
        return new TidewaterException(
                ErrorCode.BAD_REQUEST,
                "%s \"%s\" differs only in case from \"%s\", which exists, and SQL engines could not tell them apart: use that spelling, or another name"
                        .formatted(kind, wanted, existing));
    }
}
