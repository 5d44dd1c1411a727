package io.tidewater.cli.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.formats.FileFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Keeps out files that lie in a table's folder, where only the table's log says which of them count. */
final class LakeTables {
    /** What Iceberg calls a table's metadata: a version, with a UUID unless the table is a Hadoop one. */
    private static final Pattern VERSION = Pattern.compile(
            "(v\\d+|\\d{5,}-\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12})(\\.gz)?\\.metadata\\.json(\\.gz)?");

    private LakeTables() {}

    static void refuseFilesOf(List<Path> files) throws IOException {
        var foldersOfAll = new HashSet<Path>();
        var foldersOfData = new HashSet<Path>();
        for (Path file : files) {
            if (Files.isRegularFile(file)) {
                // No lake table keeps its rows as text or Arrow, so an export that lies beside one is none of its
                // files.
                boolean data = FileFormat.ofFileName(file.toString()).isEmpty();
                for (Path way : Links.waysTo(file)) {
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
        Path metadata = folder.resolve("metadata");
        if (!Files.isDirectory(metadata) || !Files.isReadable(metadata)) {
            return false;
        }
        try (Stream<Path> files = Files.list(metadata)) {
            List<String> names =
                    files.map(file -> file.getFileName().toString()).toList();
            // Data sets have descriptions with such names too, but no version numbers or manifests.
            boolean hasManifests = names.stream().anyMatch(name -> name.endsWith(".avro"));
            return names.stream()
                    .filter(name -> name.matches("(?s).*\\.metadata\\.json(\\.gz)?"))
                    .anyMatch(name -> hasManifests || VERSION.matcher(name).matches());
        }
    }

    private static TidewaterException refusal(String reason) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, reason + ": export it first");
    }
}
