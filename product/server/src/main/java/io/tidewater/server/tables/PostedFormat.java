package io.tidewater.server.tables;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.rows.Rounding;
import io.tidewater.formats.Compression;
import io.tidewater.formats.FileFormat;
import io.tidewater.formats.batch.Defaults;
import io.tidewater.formats.batch.EpochUnit;
import io.tidewater.formats.batch.FrameIndex;
import io.tidewater.formats.batch.Reading;
import io.tidewater.formats.csv.CsvOptions;
import io.tidewater.formats.csv.Notation;
import io.tidewater.server.http.Answer;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.Parameters;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How a post's body is to be read, by its {@code Content-Type} and the query parameters that stand for a load's flags. */
record PostedFormat(FileFormat format, boolean declared, CsvOptions csv, Reading reading) {
    private static final String TSV = "text/tab-separated-values";
    private static final List<String> CSV_PARAMETERS = List.of(
            "skip_lines",
            "header",
            "separator",
            "encoding",
            "date_order",
            "decimal_mark",
            "quoting",
            "null",
            "keep_empty_rows");
    private static final List<String> TEXT_PARAMETERS = List.of("epoch_unit", "binary");
    private static final String CUT_NANOSECONDS = "cut_nanoseconds";
    private static final String INDEX = "index";
    private static final String[] PARAMETERS = Stream.of(
                    CSV_PARAMETERS, TEXT_PARAMETERS, List.of(INDEX, CUT_NANOSECONDS))
            .flatMap(List::stream)
            .toArray(String[]::new);
    private static final Pattern CHARSET = Pattern.compile(";\\s*charset=\"?([^\";\\s]+)");

    /** The flags that take a value. A refusal of nanoseconds already speaks to every kind of writer. */
    private static final Pattern FLAG = Pattern.compile(
            "(?:the append command )?--(?!cut)(" + String.join("|", PARAMETERS).replace('_', '-') + ")\\b( ?)");

    /** {@code notes} hears of what the reading leaves out. */
    static PostedFormat of(Exchange exchange, Consumer<String> notes) {
        Parameters given = exchange.parameters().only(PARAMETERS);
        String header =
                Objects.requireNonNullElse(exchange.header("content-type"), "").toLowerCase(Locale.ROOT);
        String type = header.split(";", 2)[0].strip();
        FileFormat format = switch (type) {
            case "text/csv", "application/csv", TSV -> FileFormat.CSV;
            case Answer.ARROW, "application/vnd.apache.arrow.file" -> FileFormat.ARROW;
            default -> FileFormat.JSONL;
        };
        for (String name : PARAMETERS) {
            boolean applies = name.equals(CUT_NANOSECONDS)
                    || switch (format) {
                        case CSV -> !name.equals(INDEX);
                        case JSONL -> !CSV_PARAMETERS.contains(name);
                        case ARROW -> false;
                    };
            if (!applies && given.text(name).isPresent()) {
                throw new TidewaterException(
                        ErrorCode.BAD_REQUEST,
                        name + " does not apply to this body. If it is CSV, send Content-Type: text/csv");
            }
        }
        Optional<String> charset = CHARSET.matcher(header).results().findFirst().map(found -> found.group(1));
        var csv = new CsvOptions(
                given.text("encoding")
                        .or(() -> charset)
                        .map(PostedFormat::charsetNamed)
                        .orElse(StandardCharsets.UTF_8),
                given.number("skip_lines", 0, 1_000_000).orElse(0L).intValue(),
                given.choice("header", List.of(true, false))
                        .or(() -> headerIn(header))
                        .orElse(null),
                given.choice("separator", List.of(CsvOptions.Separator.values()))
                        .orElse(null),
                new Notation(
                        given.choice("date_order", List.of(Notation.DateOrder.values()))
                                .orElse(null),
                        given.choice("decimal_mark", List.of(Notation.DecimalMark.values()))
                                .orElse(null)),
                given.choice("quoting", List.of(CsvOptions.Quoting.values())).orElse(null),
                given.text("null").orElse(null),
                given.choice("keep_empty_rows", List.of(true, false)).orElse(false)
                        ? new CsvOptions.EmptyRows.Kept()
                        : new CsvOptions.EmptyRows.Skipped(
                                _ -> notes.accept(
                                        "Skipped rows of empty cells. ?keep_empty_rows=true stores them as nulls."),
                                () -> {}),
                new CsvOptions.Origin(type.equals(TSV) ? CsvOptions.Separator.TAB : null, false, null));
        return new PostedFormat(
                format, format != FileFormat.JSONL || type.contains("json"), csv, readingOf(given, notes));
    }

    static Reading readingOf(Parameters given, Consumer<String> notes) {
        return new Reading(
                Defaults.NONE,
                given.choice("epoch_unit", List.of(EpochUnit.values())).orElse(null),
                given.choice("binary", List.of(Reading.BinarySpelling.values())).orElse(null),
                FrameIndex.parse(given.text(INDEX).orElse(null)),
                Rounding.USUAL.cuttingNanoseconds(
                        given.choice(CUT_NANOSECONDS, List.of(true, false)).orElse(false)),
                notes);
    }

    /** RFC 4180 lets the media type say it. */
    private static Optional<Boolean> headerIn(String contentType) {
        return contentType.contains("header=present")
                ? Optional.of(true)
                : contentType.contains("header=absent") ? Optional.of(false) : Optional.empty();
    }

    /** A reader's refusal, with advice for a post in place of that for the command line. */
    TidewaterException explain(TidewaterException refusal, byte[] body) {
        if (refusal.code() != ErrorCode.BAD_ROWS) {
            return refusal;
        }
        if (new String(body, 0, Math.min(body.length, 5), StandardCharsets.ISO_8859_1).equals("PAR1\u0015")) {
            return new TidewaterException(
                    ErrorCode.BAD_ROWS,
                    "the body is a Parquet file: load it with `tidewater append`, or post it as Arrow");
        }
        String message = withParametersForFlags(refusal);
        // A refusal that names a column is of a body that was JSON after all.
        if (!declared && !message.contains(", column \"") && !message.startsWith("column \"")) {
            message +=
                    ". The body was read as JSON: for another format, send Content-Type: text/csv or " + Answer.ARROW;
        } else if (format == FileFormat.CSV && !Compression.isCompressed(body) && isOneLine(body)) {
            message += ". The body has no line break: curl's -d drops them, and --data-binary keeps them";
        }
        return new TidewaterException(ErrorCode.BAD_ROWS, message);
    }

    static String withParametersForFlags(TidewaterException refusal) {
        return FLAG.matcher(String.valueOf(refusal.getMessage())
                        .replace("--no-header", "?header=false")
                        .replace("--header", "?header=true")
                        .replace("--null '\\N'", "?null=%5CN"))
                .replaceAll(flag ->
                        "?" + flag.group(1).replace('-', '_') + (flag.group(2).isEmpty() ? "=N" : "="));
    }

    private static boolean isOneLine(byte[] body) {
        return IntStream.range(0, body.length).noneMatch(i -> body[i] == '\n' || body[i] == '\r');
    }

    private static Charset charsetNamed(String name) {
        Charset charset = Charset.forName(name, null);
        if (charset == null) {
            throw new TidewaterException(ErrorCode.BAD_REQUEST, "there is no encoding called \"" + name + '"');
        }
        return charset;
    }
}
