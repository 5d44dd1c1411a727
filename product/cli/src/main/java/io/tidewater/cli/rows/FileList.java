package io.tidewater.cli.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Turns the files, folders and globs of a command line into files, in an order that is the same on every run. */
final class FileList {
    private static final Pattern WILDCARD = Pattern.compile("[*?\\[{]");
    private static final Pattern MARKER = Pattern.compile("_(SUCCESS|(common_)?metadata|(started|committed)_\\d+)");

    private FileList() {}

    /** A file that is named twice is listed once. */
    static List<Path> expand(List<Path> arguments) throws IOException {
        var files = new LinkedHashMap<Path, Path>();
        for (Path argument : arguments) {
            // A shell's folder/* also names markers such as _SUCCESS.
            boolean marker = arguments.size() > 1
                    && MARKER.matcher(String.valueOf(argument.getFileName())).matches();
            for (Path file : marker ? List.<Path>of() : expand(argument)) {
                files.putIfAbsent(Files.isRegularFile(file) ? file.toRealPath() : file, file);
            }
        }
        return List.copyOf(files.values());
    }

    private static List<Path> expand(Path argument) throws IOException {
        if (Files.isDirectory(argument)) {
            return walk(argument, argument, Integer.MAX_VALUE, _ -> true);
        }
        if (Files.exists(argument) || !WILDCARD.matcher(argument.toString()).find()) {
            return List.of(argument);
        }
        Path folder = argument.isAbsolute() ? argument.getRoot() : Path.of("");
        int plain = 0;
        while (!WILDCARD.matcher(argument.getName(plain).toString()).find()) {
            folder = folder.resolve(argument.getName(plain++));
        }
        Path root = folder;
        String glob = argument.subpath(plain, argument.getNameCount()).toString();
        PathMatcher matcher = matcherOf(argument, glob);
        int depth = glob.contains("**") ? Integer.MAX_VALUE : argument.getNameCount() - plain;
        return walk(argument, root, depth, file -> matcher.matches(root.relativize(file)));
    }

    private static PathMatcher matcherOf(Path argument, String glob) {
        try {
            // As in a shell, **/ also stands for no folder at all.
            return argument.getFileSystem().getPathMatcher("glob:" + glob.replace("**/", "{**/,}"));
        } catch (PatternSyntaxException e) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, argument + " is no file or glob: " + e.getDescription());
        }
    }

    private static List<Path> walk(Path argument, Path folder, int depth, Predicate<Path> wanted) throws IOException {
        for (String log : List.of("_delta_log", ".hoodie", "metadata")) {
            if (isTableLog(folder.resolve(log))) {
                throw new TidewaterException(
                        ErrorCode.BAD_REQUEST,
                        folder
                                + " is a Delta, Hudi or Iceberg table, whose files also hold deleted rows: export it first");
            }
        }
        try (Stream<Path> paths = Files.walk(folder, depth, FileVisitOption.FOLLOW_LINKS)) {
            List<Path> files = paths.filter(path -> Files.isRegularFile(path) && !isHidden(folder.relativize(path)))
                    .filter(wanted)
                    .sorted()
                    .toList();
            if (files.isEmpty()) {
                throw new TidewaterException(ErrorCode.BAD_REQUEST, "there are no files in " + argument);
            }
            return files;
        }
    }

    private static boolean isTableLog(Path folder) throws IOException {
        if (!Files.isDirectory(folder) || !folder.endsWith("metadata")) {
            return Files.isDirectory(folder);
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.anyMatch(file -> file.toString().endsWith(".metadata.json"));
        }
    }

    /** Markers, checksums and unfinished output, such as {@code _SUCCESS} and {@code _temporary}. */
    private static boolean isHidden(Path relative) {
        return StreamSupport.stream(relative.spliterator(), false)
                .map(Path::toString)
                .anyMatch(name -> name.startsWith(".") || (name.startsWith("_") && !name.contains("=")));
    }
}
