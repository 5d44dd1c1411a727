package io.tidewater.cli.rows;

import io.tidewater.api.checkpoint.PinnedName;
import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.RowBatch;
import io.tidewater.api.scan.ScanRequest;
import io.tidewater.api.schema.Lexer;
import io.tidewater.api.table.TableName;
import io.tidewater.cli.command.ClientAction;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.Session;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.client.scan.Scan;
import io.tidewater.formats.FileFormat;
import io.tidewater.formats.batch.BatchWriter;
import io.tidewater.lake.parquet.ParquetWriter;
import io.tidewater.server.tables.PinnedVersions.Name;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "scan",
        header = "Read a table: every acknowledged row, merged or not.",
        footer = {
            "tidewater scan web.clicks --columns id,url --limit 10",
            "tidewater scan web.clicks --where \"id > 1 and url = '/cart'\" --count",
            "tidewater scan web.clicks --since start --format csv",
            "tidewater scan web.clicks --format parquet > clicks.parquet"
        })
public final class ScanCommand extends ClientAction {
    /** How many rows a person is shown who asked for no particular number. */
    private static final long SCREENFUL = 40;

    enum Format {
        TABLE,
        CSV,
        JSONL,
        PARQUET,
        ARROW
    }

    @Parameters(paramLabel = "TABLE", description = "The table, or the pinned name of one of its receipts.")
    private String name = "";

    @Option(
            names = "--since",
            paramLabel = "POSITION",
            description = {
                "Only the rows added after this position, or all for `start`.",
                "Without a pinned name, it checkpoints first, and ends by printing the next position on standard error."
            })
    private @Nullable String since;

    @Option(
            names = "--include-replacements",
            description =
                    "With --since, also give rows that have replaced others, where it would fail. Use it with the pinned name that the failure gave.")
    private boolean includeReplacements;

    @Option(
            names = "--changes",
            description =
                    "With --since, for a table with a key: one row for each key that has changed, with _delete true if it has gone.")
    private boolean changes;

    @Option(names = "--base-only", description = "Leave out rows that are not in the base table yet.")
    private boolean baseOnly;

    @Option(names = "--columns", paramLabel = "LIST", description = "Only these columns, in this order.")
    private @Nullable List<String> columns;

    @Option(
            names = "--where",
            paramLabel = "EXPR",
            description = "A filter of comparisons, IN and IS NULL, joined by AND, OR and NOT.")
    private @Nullable String where;

    @Option(names = "--limit", paramLabel = "N", description = "At most this many rows.")
    private @Nullable Long limit;

    @Option(names = "--count", description = "Print the number of rows, and nothing else.")
    private boolean count;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "table, csv, jsonl, parquet or arrow. Default: table, or jsonl with --json.")
    private @Nullable Format format;

    @Override
    protected Exit run(Session session, Terminal terminal) throws IOException {
        Format chosen = format != null ? format : json() ? Format.JSONL : Format.TABLE;
        if (limit != null && limit < 0) {
            throw badUsage("--limit cannot be negative");
        }
        if (!count && terminal.watched().out() && (chosen == Format.PARQUET || chosen == Format.ARROW)) {
            throw badUsage("this format is binary: send it to a file or a pipe");
        }
        if (changes && since == null) {
            throw badUsage("--changes needs --since, with a position or `start`");
        }
        boolean glance = !count
                && chosen == Format.TABLE
                && limit == null
                && since == null
                && terminal.watched().out();
        var request = new ScanRequest(
                columns == null ? null : Lexer.names("columns", String.join(",", columns)),
                where,
                glance ? Long.valueOf(SCREENFUL + 1) : limit,
                count,
                baseOnly,
                ScanRequest.Format.NATIVE,
                since,
                includeReplacements,
                changes,
                null);
        Name given = parseName();
        TableName table = given.table();
        Receipt receipt = since != null && given.pin() == null
                ? session.await(table, session.checkpoints().checkpoint(table))
                : null;
        String pin = receipt == null ? given.pin() : PinnedName.idOf(receipt);
        if (receipt != null && includeReplacements) {
            noteReplacements(receipt, session, terminal);
        }
        try (var scan = pin == null
                ? session.scans().read(table, request, opening -> session.await(table, opening))
                : session.scans().read(table, pin, request, opening -> session.await(table, opening))) {
            if (count) {
                terminal.print(Long.toString(scan.count()));
            } else if (glance) {
                glanceAt(scan.readAll(), terminal);
            } else {
                write(scan, chosen, terminal);
            }
            if (receipt != null && !terminal.readerHasGone()) {
                terminal.note(
                        limit == null
                                ? "position: " + receipt.position()
                                : "With --limit there is no next position, since it would skip the rows that were left out.");
            }
        } catch (Terminal.Closed _) {
            // The reader has all the rows that it wants.
        } catch (TidewaterException e) {
            throw e.code() == ErrorCode.ROWS_REPLACED && receipt != null ? withWayOn(e, receipt) : e;
        }
        return Exit.DONE;
    }

    /** A second checkpoint could hold a replacement that the refusal does not name, so the next scan must take none. */
    private TidewaterException withWayOn(TidewaterException replaced, Receipt receipt) {
        // The node offers that scan only if it can name every replacement.
        if (!String.valueOf(replaced.getMessage()).endsWith("include_replacements")) {
            return replaced;
        }
        var words = new ArrayList<Object>(List.of("scan", PinnedName.of(receipt), "--include-replacements"));
        Stream.of(
                        InputFlags.flag("--count", count),
                        InputFlags.flag("--json", json()),
                        InputFlags.wordsOf("--format", format),
                        InputFlags.wordsOf("--since", since),
                        Stream.ofNullable(columns).map(names -> "--columns=" + String.join(",", names)),
                        Stream.ofNullable(where).map(filter -> "--where=" + filter))
                .forEach(flag -> flag.forEach(words::add));
        return new TidewaterException(
                replaced.code(),
                replaced.getMessage() + ". After that scan, go on from position " + receipt.position() + ". To run it: "
                        + cluster.commandLine(words.toArray()),
                replaced);
    }

    /** The receipt is new, so nobody has been told what was replaced up to it. */
    private void noteReplacements(Receipt receipt, Session session, Terminal terminal) {
        ScanRequest probe =
                ScanRequest.all().withSince(since).withChanges(changes).withLimit(0L);
        try (var scan = session.scans().read(receipt.table(), PinnedName.idOf(receipt), probe, session::await)) {
            scan.readAll();
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.ROWS_REPLACED) {
                throw e;
            }
            terminal.note("note: " + e.getMessage() + ", as this one is.");
        }
    }

    private Name parseName() {
        try {
            return Name.parse(name);
        } catch (TidewaterException e) {
            throw badUsage(String.valueOf(e.getMessage()));
        }
    }

    private static void glanceAt(RowBatch rows, Terminal terminal) {
        var grid = new Grid(rows.schema(), terminal);
        grid.write(rows.slice(0, (int) Math.min(rows.rowCount(), SCREENFUL)));
        grid.finish();
        if (rows.rowCount() > SCREENFUL) {
            terminal.note(
                    "These are the first " + SCREENFUL + " rows. For more, give --limit or send the output elsewhere.");
        }
    }

    private static void write(Scan scan, Format format, Terminal terminal) throws IOException {
        OutputStream out = new BufferedOutputStream(terminal.out(), 1 << 16);
        BatchWriter writer = switch (format) {
            case TABLE -> new Grid(scan.schema(), terminal);
            case CSV -> FileFormat.CSV.writer(out, scan.schema());
            case JSONL -> FileFormat.JSONL.writer(out, scan.schema());
            case ARROW -> FileFormat.ARROW.writer(out, scan.schema());
            case PARQUET -> new ParquetOutput(new ParquetWriter(scan.schema(), out));
        };
        for (RowBatch batch : scan) {
            writer.write(batch);
            if (terminal.readerHasGone()) {
                return;
            }
        }
        writer.finish();
        out.flush();
    }

    private record ParquetOutput(ParquetWriter parquet) implements BatchWriter {
        @Override
        public void write(RowBatch batch) throws IOException {
            parquet.write(batch);
        }

        @Override
        public void finish() throws IOException {
            parquet.finish();
        }
    }
}
