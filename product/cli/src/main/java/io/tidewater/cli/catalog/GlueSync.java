package io.tidewater.cli.catalog;

import com.fasterxml.jackson.annotation.JsonValue;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Reply;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Units;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Points Glue's entries at their tables' newest versions. It reads an entry, then looks its table up, and then changes the entry only
 * if nobody else has. So the version that it writes is at least as new as the one that it replaces, however long it pauses and however
 * many copies run.
 *
 * @param pause how long each version that it registers must last, at the least
 */
record GlueSync(Session session, Glue glue, String prefix, Duration pause) {
    private static final int TABLES_AT_ONCE = 8;

    /** One shard without an owner must not hold up the others' tables for longer. */
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private static final Set<ErrorCode> EVERY_TABLES_FAULT =
            Set.of(ErrorCode.FORBIDDEN, ErrorCode.UNAUTHENTICATED, ErrorCode.BAD_REQUEST);

    enum Outcome {
        REGISTERED,
        UPDATED,
        REMOVED,
        SKIPPED;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    record Change(
            TableName table,
            Outcome outcome,
            @Nullable String metadataLocation,
            @Nullable String reason) {
        @Override
        public String toString() {
            return table + ": " + outcome + (reason == null ? "" : ", because " + reason);
        }
    }

    /** Refuses a namespace that has neither tables nor entries, since it is likely misspelt. */
    List<Change> first(String namespace) {
        return round(namespace, true);
    }

    List<Change> next(String namespace) {
        return round(namespace, false);
    }

    private List<Change> round(String namespace, boolean isFirst) {
        String database = prefix + namespace.toLowerCase(Locale.ROOT);
        Map<String, Glue.Entry> entries =
                glue.list(database).stream().collect(Collectors.toMap(Glue.Entry::name, Function.identity()));
        var tables = new TreeSet<>(await(session.tables().list(namespace, null, null, Integer.MAX_VALUE)));
        entries.values().stream()
                .map(Glue.Entry::table)
                .filter(table -> table != null && table.namespace().equals(namespace))
                .forEach(tables::add);
        if (isFirst && tables.isEmpty()) {
            throw new TidewaterException(ErrorCode.NO_SUCH_TABLE, "namespace " + namespace + " has no tables");
        }
        if (entries.isEmpty() && !tables.isEmpty()) {
            glue.ensureDatabase(database);
        }
        try (var threads = Executors.newFixedThreadPool(TABLES_AT_ONCE)) {
            return Futures.await(Futures.all(tables.stream()
                            .map(table -> CompletableFuture.supplyAsync(
                                    () -> tryToSync(table, database, entries.get(nameOf(table))), threads))
                            .toList()))
                    .stream()
                    .flatMap(Optional::stream)
                    .toList();
        }
    }

    private static String nameOf(TableName table) {
        return table.name().toLowerCase(Locale.ROOT);
    }

    private Optional<Change> tryToSync(TableName table, String database, Glue.@Nullable Entry listed) {
        try {
            Glue.Entry entry = listed;
            while (true) {
                try {
                    return sync(table, database, entry);
                } catch (Glue.Overtaken _) {
                    entry = glue.fetch(database, nameOf(table));
                }
            }
        } catch (TidewaterException e) {
            if (EVERY_TABLES_FAULT.contains(e.code())) {
                throw e;
            }
            return skipped(table, e.getMessage());
        }
    }

    private Optional<Change> sync(TableName table, String database, Glue.@Nullable Entry entry) {
        if (entry != null && !table.equals(entry.table())) {
            return skipped(
                    table,
                    "Glue's " + database + "." + entry.name() + " is "
                            + Objects.requireNonNullElse(entry.table(), "a table that Tidewater did not register"));
        }
        Reply.Table found = lookUp(table);
        if (found == null) {
            return entry != null && glue.remove(database, entry)
                    ? Optional.of(new Change(table, Outcome.REMOVED, null, null))
                    : Optional.empty();
        }
        String location = found.receipt().metadataLocation();
        Duration life = Duration.ofMillis(found.receipt().readableUntilMillis() - System.currentTimeMillis());
        if (location.startsWith(Receipt.WITHHELD)) {
            return skipped(table, "stock readers may misread it until its older files have been rewritten");
        } else if (life.compareTo(pause.multipliedBy(2)) < 0 && !pause.isZero()) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST,
                    "a version may be deleted in " + Units.duration(life) + ". Set --every to under half of that");
        } else if (entry != null && location.equals(entry.metadataLocation())) {
            return Optional.empty();
        }
        glue.put(database, nameOf(table), entry, found.definition(), location);
        return Optional.of(new Change(table, entry == null ? Outcome.REGISTERED : Outcome.UPDATED, location, null));
    }

    /** Only the table's own shard can prove that it is gone. A listing cannot. */
    private Reply.@Nullable Table lookUp(TableName table) {
        try {
            return await(session.tables().lookUp(table));
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.NO_SUCH_TABLE) {
                throw e;
            }
            return null;
        }
    }

    private <T> T await(CompletableFuture<T> answer) {
        if (!Session.endsWithin(answer, PATIENCE)) {
            answer.cancel(false);
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "no node answered in " + Units.duration(PATIENCE));
        }
        return session.await(answer);
    }

    private static Optional<Change> skipped(TableName table, @Nullable String reason) {
        return Optional.of(new Change(table, Outcome.SKIPPED, null, reason));
    }
}
