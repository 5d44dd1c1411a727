package io.tidewater.cli.checkpoint;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidewater.api.checkpoint.CheckpointWork;
import io.tidewater.api.checkpoint.PinnedName;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.checkpoint.Ticket;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.TableName;
import io.tidewater.api.text.Words;
import io.tidewater.api.time.Futures;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.command.Unfinished;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.cli.terminal.Units;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "checkpoint",
        header = "Wait until every write acknowledged so far is in the base table, and print the receipt.",
        description = "It always seals afresh, so running it again is always right.",
        footer = {"tidewater checkpoint web.clicks", "tidewater checkpoint web.clicks --timeout 30s --json"})
public final class CheckpointCommand extends ClientAction {
    private static final Duration TICK = Duration.ofMillis(250);

    @JsonInclude(JsonInclude.Include.ALWAYS)
    private record Line(
            TableName table,
            @Nullable Long snapshotId,
            String metadataLocation,
            String readableUntil,
            String tableId,
            List<Long> published,
            String position,
            String pinnedName,
            @Nullable CheckpointWork work) {}

    @Parameters(paramLabel = "TABLE", arity = "0..*", description = "The tables, which are checkpointed side by side.")
    private List<TableName> tables = new ArrayList<>();

    @Option(names = "--namespace", paramLabel = "NAMESPACE", description = "Checkpoint every table of this namespace.")
    private @Nullable String namespace;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "Exit with 75 if it has not finished by then. Default: wait without bound.")
    private @Nullable Duration timeout;

    @Option(
            names = "--resume",
            paramLabel = "FILE",
            description = "Finish the tickets that `tidewater seal` printed, without sealing. - is standard input.")
    private @Nullable String resume;

    @Override
    protected Exit run(Session session, Terminal terminal) throws IOException {
        if ((tables.isEmpty() && namespace == null) == (resume == null)) {
            throw badUsage("name the tables or their --namespace, or give --resume FILE, but not both");
        }
        long start = System.nanoTime();
        var waits = new Waits(terminal);
        var receipts = new LinkedHashMap<TableName, CompletableFuture<Receipt>>();
        List<TableName> listed = namespace == null ? List.of() : listTables(namespace, session);
        for (TableName table : Stream.concat(tables.stream(), listed.stream()).toList()) {
            receipts.computeIfAbsent(table, _ -> session.checkpoints().checkpoint(table, waits));
        }
        for (Ticket ticket : resume == null ? List.<Ticket>of() : TicketFile.read(resume, terminal)) {
            Duration age = Duration.ofMillis(terminal.clock().millis() - ticket.sealedAtMillis());
            terminal.note("%s was sealed at %s, %s ago. Later writes are not covered."
                    .formatted(ticket.table(), Units.instant(ticket.sealedAtMillis()), Units.duration(age)));
            waits.sealed(ticket);
            receipts.put(ticket.table(), session.checkpoints().finish(ticket, waits));
        }
        awaitAll(receipts, waits, start);
        listed.stream()
                .filter(table -> !tables.contains(table))
                .forEach(table ->
                        receipts.computeIfPresent(table, (_, receipt) -> wasDropped(receipt) ? null : receipt));

        List<TableName> unfinished = unfinished(receipts);
        receipts.forEach((table, receipt) -> {
            if (!unfinished.contains(table) && !receipt.isCompletedExceptionally()) {
                print(receipt.join(), terminal);
            }
        });
        receipts.forEach((table, receipt) -> {
            if (receipt.isCompletedExceptionally()) {
                session.await(table, receipt);
            }
        });
        if (!unfinished.isEmpty()) {
            throw new Unfinished("not finished in time. " + waits.describe(unfinished)
                    + ". Sealed rows go on merging, and running this again is safe.");
        }
        return Exit.DONE;
    }

    private List<TableName> listTables(String of, Session session) {
        CompletableFuture<List<TableName>> listing = session.tables().forEachIn(of, Futures::completed);
        if (timeout != null && !Session.endsWithin(listing, timeout)) {
            throw new Unfinished("the tables of " + of + " were not listed in time. Running this again is safe.");
        }
        return session.await(listing);
    }

    private static boolean wasDropped(CompletableFuture<Receipt> receipt) {
        return receipt.isCompletedExceptionally()
                && TidewaterException.from(receipt.exceptionNow()).code() == ErrorCode.NO_SUCH_TABLE;
    }

    private void awaitAll(Map<TableName, CompletableFuture<Receipt>> receipts, Waits waits, long start) {
        var all = CompletableFuture.allOf(receipts.values().toArray(CompletableFuture<?>[]::new));
        Duration left = timeout == null ? TICK : timeout;
        while (!Session.endsWithin(all, left.compareTo(TICK) < 0 ? left : TICK)) {
            Duration waited = Duration.ofNanos(System.nanoTime() - start);
            left = timeout == null ? TICK : timeout.minus(waited);
            if (!left.isPositive()) {
                return;
            }
            waits.show(unfinished(receipts), waited);
        }
    }

    private static List<TableName> unfinished(Map<TableName, CompletableFuture<Receipt>> receipts) {
        return receipts.entrySet().stream()
                .filter(entry -> !entry.getValue().isDone())
                .map(Map.Entry::getKey)
                .toList();
    }

    private void print(Receipt receipt, Terminal terminal) {
        String until = Units.instant(receipt.readableUntilMillis());
        String version = receipt.snapshotId() == null ? "no rows yet" : "snapshot " + receipt.snapshotId();
        report(
                terminal,
                new Line(
                        receipt.table(),
                        receipt.snapshotId(),
                        receipt.metadataLocation(),
                        until,
                        receipt.tableId(),
                        receipt.published(),
                        receipt.position(),
                        PinnedName.of(receipt),
                        receipt.work()),
                "%s: %s, readable until %s, position %s\n  %s%s"
                        .formatted(
                                receipt.table(),
                                version,
                                until,
                                receipt.position(),
                                receipt.metadataLocation(),
                                lineOf(receipt.work())));
    }

    private static String lineOf(@Nullable CheckpointWork work) {
        return work == null
                ? ""
                : "\n  queued for %s ms, encoded for %s ms and uploaded for %s ms: %s, %s"
                        .formatted(
                                Units.number(work.queuedMillis()),
                                Units.number(work.encodingMillis()),
                                Units.number(work.uploadingMillis()),
                                Words.counted(work.files(), "file"),
                                Units.size(work.bytes()));
    }
}
