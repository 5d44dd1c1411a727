package io.tidewater.cli.rows;

import static java.util.Objects.requireNonNullElse;

import io.tidewater.api.rows.Rounding;
import io.tidewater.formats.Compression;
import io.tidewater.formats.FileFormat;
import io.tidewater.formats.batch.Defaults;
import io.tidewater.formats.batch.EpochUnit;
import io.tidewater.formats.batch.FrameIndex;
import io.tidewater.formats.batch.Reading;
import io.tidewater.formats.batch.Reading.BinarySpelling;
import io.tidewater.formats.csv.CsvOptions;
import io.tidewater.formats.csv.CsvOptions.EmptyRows;
import io.tidewater.formats.csv.CsvOptions.Quoting;
import io.tidewater.formats.csv.CsvOptions.Separator;
import io.tidewater.formats.csv.CsvOptions.UnendedLine;
import io.tidewater.formats.csv.Notation;
import io.tidewater.formats.csv.Notation.DateOrder;
import io.tidewater.formats.csv.Notation.DecimalMark;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** How to read a file of rows. */
public final class InputFlags {
    enum Format {
        CSV,
        JSONL,
        PARQUET,
        ARROW;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    static final String UNENDED_FLAG = "--allow-unended-line";

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "csv, jsonl, parquet or arrow. Default: what the file's name says.")
    private @Nullable Format format;

    @Option(names = "--skip-lines", paramLabel = "N", description = "CSV: pass over this many lines above the header.")
    private @Nullable Integer skipLines;

    @Option(
            names = "--header",
            negatable = true,
            description =
                    "CSV: whether the first line names the columns. Without one, a row has the table's columns in order.")
    private @Nullable Boolean header;

    @Option(names = "--separator", paramLabel = "NAME", description = "CSV: comma, semicolon, tab or bar.")
    private @Nullable Separator separator;

    @Option(names = "--null", paramLabel = "TEXT", description = "CSV: an unquoted value that is null in every column.")
    private @Nullable String nullText;

    @Option(names = "--encoding", paramLabel = "NAME", description = "CSV: such as windows-1252. Default: UTF-8.")
    private @Nullable Charset encoding;

    @Option(
            names = "--date-order",
            paramLabel = "ORDER",
            description = "CSV: dmy or mdy, for dates such as 01/02/2024.")
    private @Nullable DateOrder dateOrder;

    @Option(
            names = "--decimal-mark",
            paramLabel = "MARK",
            description = "CSV: comma for numbers such as 1.234,5, or point for 1,234.5.")
    private @Nullable DecimalMark decimalMark;

    @Option(
            names = "--quoting",
            paramLabel = "RULE",
            description =
                    "CSV: csv if double quotes enclose values, none if they are plain text, backslash for a database's text export, or escaped if backslashes escape between quotes.")
    private @Nullable Quoting quoting;

    @Option(names = "--keep-empty-rows", description = "CSV: store a row of empty cells as nulls. Default: skip it.")
    private boolean keepEmptyRows;

    @Option(
            names = "--epoch-unit",
            paramLabel = "UNIT",
            description = "CSV and JSON: s, ms, us or ns, for times that are written as numbers and count from 1970.")
    private @Nullable EpochUnit epochUnit;

    @Option(
            names = "--binary",
            paramLabel = "SPELLING",
            description = "CSV and JSON: hex or base64, for binary columns.")
    private @Nullable BinarySpelling binary;

    @Option(
            names = "--index",
            paramLabel = "COLUMN|drop",
            description = "JSON: the column for the index of a pandas frame, or drop to leave the index out.")
    private @Nullable String index;

    @Option(names = "--cut-nanoseconds", description = "Cut times to microseconds. Default: refuse a finer one.")
    private boolean cutNanoseconds;

    @Option(
            names = "--ignore-folder",
            paramLabel = "NAME",
            description = "Leave out the values of folders such as NAME=x, for which the table has no column.")
    private List<String> ignoredFolders = new ArrayList<>();

    @Option(
            names = UNENDED_FLAG,
            description = "CSV from a pipe: take a last line that has no line break for a whole row. Default: fail.")
    private boolean allowUnendedLine;

    Reading reading(Consumer<String> notes) {
        return new Reading(
                Defaults.NONE,
                epochUnit,
                binary,
                FrameIndex.parse(index),
                Rounding.USUAL.cuttingNanoseconds(cutNanoseconds),
                notes);
    }

    boolean saysFormat() {
        return format != null;
    }

    boolean ignoresFolder(String name) {
        return ignoredFolders.contains(name);
    }

    /** Nothing for Parquet, which is read from its end and so cannot be streamed. */
    Optional<FileFormat> streamedFormatOf(String fileName, @Nullable Path file) throws IOException {
        Optional<FileFormat> chosen = choose(fileName, file);
        if (!csvWords().isEmpty() && !chosen.equals(Optional.of(FileFormat.CSV))) {
            throw badUsage(csvWords().getFirst() + " is only for CSV");
        }
        if (index != null && !chosen.equals(Optional.of(FileFormat.JSONL))) {
            throw badUsage("--index is only for JSON");
        }
        if ((epochUnit != null || binary != null)
                && chosen.filter(format -> format != FileFormat.ARROW).isEmpty()) {
            throw badUsage((epochUnit != null ? "--epoch-unit" : "--binary") + " is only for CSV and JSON");
        }
        return chosen;
    }

    /** @param unendedLine null unless the input may have been cut inside a line */
    CsvOptions csvOptions(String fileName, EmptyRows.Skipped byDefault, @Nullable Consumer<UnendedLine> unendedLine) {
        if (skipLines != null && skipLines < 0) {
            throw badUsage("--skip-lines cannot be negative");
        }
        return new CsvOptions(
                requireNonNullElse(encoding, CsvOptions.DEFAULTS.encoding()),
                requireNonNullElse(skipLines, 0),
                header,
                separator,
                new Notation(dateOrder, decimalMark),
                quoting,
                nullText,
                keepEmptyRows ? new EmptyRows.Kept() : byDefault,
                CsvOptions.Origin.ofFile(Compression.plainName(fileName), allowUnendedLine ? null : unendedLine));
    }

    /** The flags that were given, as they would be typed again. */
    List<String> asWords() {
        return Stream.of(
                        wordsOf("--format", format),
                        rowWords().stream(),
                        ignoredFolders.stream().flatMap(name -> Stream.of("--ignore-folder", name)),
                        flag(UNENDED_FLAG, allowUnendedLine))
                .flatMap(words -> words)
                .toList();
    }

    /** Those of them that change which rows a file stands for. */
    List<String> rowWords() {
        return Stream.of(
                        csvWords().stream(),
                        wordsOf("--epoch-unit", epochUnit),
                        wordsOf("--binary", binary),
                        wordsOf("--index", index),
                        flag("--cut-nanoseconds", cutNanoseconds))
                .flatMap(words -> words)
                .toList();
    }

    /** Those that say how values are spelt, and nothing of the file around them. */
    List<String> valueWords() {
        return Stream.of(
                        wordsOf("--date-order", dateOrder),
                        wordsOf("--decimal-mark", decimalMark),
                        wordsOf("--epoch-unit", epochUnit),
                        wordsOf("--binary", binary),
                        flag("--cut-nanoseconds", cutNanoseconds),
                        flag("--keep-empty-rows", keepEmptyRows))
                .flatMap(words -> words)
                .toList();
    }

    private List<String> csvWords() {

        return Stream.of(
                        wordsOf("--skip-lines", skipLines),
                        wordsOf("--encoding", encoding),
                        wordsOf("--date-order", dateOrder),
                        wordsOf("--decimal-mark", decimalMark),
                        wordsOf("--quoting", quoting),
                        flag("--header", Boolean.TRUE.equals(header)),
                        flag("--no-header", Boolean.FALSE.equals(header)),
                        wordsOf("--separator", separator),
                        wordsOf("--null", nullText),
                        flag("--keep-empty-rows", keepEmptyRows))
                .flatMap(words -> words)
                .toList();
    }

    private Optional<FileFormat> choose(String fileName, @Nullable Path file) throws IOException {
        if (format != null) {
            return format == Format.PARQUET ? Optional.empty() : Optional.of(FileFormat.valueOf(format.name()));
        }
        if (isNamedParquet(fileName) || (file != null && isParquet(file))) {
            return Optional.empty();
        }
        return Optional.of(FileFormat.ofFileName(fileName)
                .orElseThrow(() -> badUsage("the name \"" + fileName
                        + "\" does not say its format: add --format csv, jsonl, parquet or arrow")));
    }

    static boolean isNamedParquet(String fileName) {
        return Compression.plainName(fileName).matches("(?is).*\\.(parquet|parq|pq)");
    }

    /** Hive and Athena give their Parquet files no extension. The byte after the magic opens a page's header. */
    private static boolean isParquet(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            byte[] start = in.readNBytes(16);
            // The name of an archive says no format either, and --format would not help.
            Compression.refuseUnreadKinds(start);
            return new String(start, StandardCharsets.ISO_8859_1).startsWith("PAR1\u0015");
        }
    }

    private ParameterException badUsage(String message) {
        return new ParameterException(command.commandLine(), message);
    }

    static Stream<String> flag(String flag, boolean given) {
        return given ? Stream.of(flag) : Stream.of();
    }

    static Stream<String> wordsOf(String flag, @Nullable Object value) {
        return value == null
                ? Stream.of()
                : Stream.of(
                        flag,
                        value instanceof String text ? text : value.toString().toLowerCase(Locale.ROOT));
    }
}
