package io.tidewater.cli.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.formats.FileFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Keeps out files that lie in a table's folder, where only the table's log says which of them count. */
final class LakeTables {
    /** What Iceberg calls a table's metadata: a version, with a UUID unless the table is a Hadoop one. */
    private static final Pattern VERSION = Pattern.compile(
            "(v\\d+|\\d{5,}-\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12})(\\.gz)?\\.metadata\\.json(\\.gz)?");

    /**
     * Tidewater's own tables have data and metadata in one folder. A date can pass for the checksum in their names, so the
     * numbers of the upload, piece, file and schema must be there too.
     */
    private static final Pattern OWN_DATA =
            Pattern.compile(".*\\d{12}-(p\\d+)?[cd]\\d+(-t[\\d_]+)?(-s\\d+)?-\\p{XDigit}{8}\\.parquet");

    private static final Pattern OWN_METADATA =
            Pattern.compile(".+-(v(-[23]o?)?|f5\\p{XDigit}-\\d+)-\\p{XDigit}{8}\\.metadata\\.json");

    /** The metadata may all lie in the table's folder in another bucket. */
    private static final Pattern OWN_FOLDER = Pattern.compile("\\p{XDigit}{16}-\\d+");

    private LakeTables() {}

    static void refuseFilesOf(List<Path> files) throws IOException {
        var foldersOfAll = new HashSet<Path>();
        var foldersOfData = new HashSet<Path>();
        var namesByFolder = new TreeMap<Path, List<String>>();
        for (Path file : files) {
            if (Files.isRegularFile(file)) {
                // No lake table keeps its rows as text or Arrow, so an export that lies beside one is none of its
                // files.
                boolean data = FileFormat.ofFileName(file.toString()).isEmpty();
                for (Path way : Links.waysTo(file)) {
                    namesByFolder
                            .computeIfAbsent(way.normalize().getParent(), _ -> new ArrayList<>())
                            .add(way.getFileName().toString());
                    addFoldersAbove(way.normalize(), foldersOfAll);
                    if (data) {
                        addFoldersAbove(way.normalize(), foldersOfData);
                    }
                }
            }
        }
        for (Path folder : foldersOfAll) {
            if (Files.isDirectory(folder.resolve("_spark_metadata"))) {
                throw refusal(folder + " is the output of a Spark stream, whose files also hold uncommitted rows");
            }
            if (foldersOfData.contains(folder) && isTable(folder)) {
                throw refusal(folder + " is a Delta, Hudi or Iceberg table, whose files also hold deleted rows");
            }
        }
        for (var folder : namesByFolder.entrySet()) {
            refuseByWhatLiesBeside(folder.getKey(), folder.getValue());
        }
    }

    private static void refuseByWhatLiesBeside(Path folder, List<String> wanted) throws IOException {
        List<String> names = namesIn(folder);
        if (wanted.stream().anyMatch(OWN_DATA.asMatchPredicate())
                && (names.stream().anyMatch(OWN_METADATA.asMatchPredicate())
                        || OWN_FOLDER
                                .matcher(String.valueOf(folder.getFileName()))
                                .matches())) {
            throw refusal(folder + " is an Iceberg table of Tidewater's, whose files hold compacted rows twice");
        }
        Set<String> doubtful = DatabricksCommits.doubtfulAmong(folder, names);
        for (String name : wanted) {
            if (doubtful.contains(name)) {
                throw new TidewaterException(
                        ErrorCode.BAD_REQUEST,
                        folder.resolve(name) + " may be overwritten or unfinished output of Databricks, going by the"
                                + " _committed_ and _started_ files beside it: export the rows to an empty folder");
            }
        }
    }

    private static List<String> namesIn(Path folder) throws IOException {
        if (!Files.isDirectory(folder) || !Files.isReadable(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString()).toList();
        }
    }

    private static void addFoldersAbove(Path file, Set<Path> folders) {
        Path folder = file.getParent();
        while (folder != null && folders.add(folder)) {
            folder = folder.getParent();
        }
    }

    private static boolean isTable(Path folder) throws IOException {
        if (Files.isDirectory(folder.resolve("_delta_log")) || Files.isDirectory(folder.resolve(".hoodie"))) {
            return true;
        }
        List<String> names = namesIn(folder.resolve("metadata"));
        // Data sets have descriptions with such names too, but no version numbers or manifests.
        boolean hasManifests = names.stream().anyMatch(name -> name.endsWith(".avro"));
        return names.stream()
                .filter(name -> name.matches("(?s).*\\.metadata\\.json(\\.gz)?"))
                .anyMatch(name -> hasManifests || VERSION.matcher(name).matches());
    }

    private static TidewaterException refusal(String reason) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, reason + ": export it first");
    }
}
