package io.tidewater.cli.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.formats.Compression;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystemLoopException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Turns the files, folders and globs of a command line into files, in an order that is the same on every run. */
final class FileList {
    /** What writers leave beside their files, and is known to hold no rows. */
    private static final Pattern MARKER =
            Pattern.compile("_(SUCCESS|(common_)?metadata|(started|committed)_\\d+)|\\..*\\.crc");

    /** Where Hadoop and Spark keep the output of attempts that have not been committed. */
    private static final String UNFINISHED = "_temporary";

    /** What copiers, compressors, downloaders and editors add to the name of a file for their own copy of it. */
    private static final Pattern COPY = Pattern.compile(
            "(?<=.)(\\.(_COPYING_|tmp|temp|part|partial|filepart|crdownload|inprogress|bak|orig|gz|gzip|zst|zstd)|~)+$",
            Pattern.CASE_INSENSITIVE);

    /** What they add where a name is taken, as in {@code x (1).csv}. Such a file may as well be the next of a series. */
    private static final Pattern NUMBERING = Pattern.compile(
            "^copy( \\(\\d+\\))? of |( ?\\((\\d+|copy)\\)|( -)? copy( \\d+)?)+(?=\\.|$)|(?<=\\.\\p{Alpha}{2,8})\\.(\\d+|old)$",
            Pattern.CASE_INSENSITIVE);

    private static final int MOST_NAMED = 5;
    private static final int FIRST_BYTES = 64 << 10;

    /** One of the names in a path that has so many. */
    private record Place(int depth, int nameCount) {}

    interface Contents {
        boolean mayHaveRows(Path file) throws IOException;
    }

    private final List<Path> arguments;
    private final Set<Place> placesOfVisibleNames = new HashSet<>();
    private final SortedSet<Path> leftOut = new TreeSet<>();

    private FileList(List<Path> arguments) {
        this.arguments = arguments;
        for (Path argument : arguments) {
            for (int i = 0; i < argument.getNameCount(); i++) {
                if (!isHidden(argument.getName(i))) {
                    placesOfVisibleNames.add(new Place(i, argument.getNameCount()));
                }
            }
        }
    }

    /** A file that is named twice is listed once. {@code notes} hears what was left out for its name. */
    static List<Path> expand(List<Path> arguments, Contents contents, Consumer<String> notes) throws IOException {
        if (arguments.size() == 1) {
            refuseIfAllThatAWildcardFound(arguments.getFirst());
        }
        var list = new FileList(arguments);
        var files = new ArrayList<Path>();
        for (Path argument : arguments) {
            if (!list.isByProduct(argument)) {
                files.addAll(list.expand(argument));
            }
        }
        if (files.isEmpty()) {
            throw refusal("there are no files to load in " + named(arguments));
        }
        LakeTables.refuseFilesOf(files);
        arguments.forEach(list::refuseIfMatchedByChance);
        if (!list.leftOut.isEmpty()) {
            notes.accept("names that start with . or _ are left out: " + named(List.copyOf(list.leftOut)));
        }
        List<Path> distinct = Links.withoutAliases(files);
        refuseStrayCopies(files, contents);
        return distinct;
    }

    /** Either may be the newer, so neither is left out. */
    private static void refuseStrayCopies(List<Path> files, Contents contents) throws IOException {
        var byOriginal = new LinkedHashMap<Path, Path>();
        for (Path file : files.stream().sorted().toList()) {
            Path other = file.toFile().length() == 0 ? null : byOriginal.putIfAbsent(without(COPY, file), file);
            if (other != null && !areOne(file, other)) {
                throw mayBeACopy(file, other);
            }
        }
        var bySeries = new LinkedHashMap<Path, List<Path>>();
        byOriginal.forEach((name, file) -> bySeries.computeIfAbsent(without(NUMBERING, name), _ -> new ArrayList<>())
                .add(file));
        for (List<Path> series : bySeries.values()) {
            // The original has the shortest name.
            series.sort(Comparator.comparingInt(file -> file.toString().length()));
            for (List<Path> alike : withEqual(FIRST_BYTES, series)) {
                for (List<Path> equal : withEqual(Long.MAX_VALUE, alike)) {
                    for (Path file : equal) {
                        if (!areOne(file, equal.getFirst()) && contents.mayHaveRows(file)) {
                            throw mayBeACopy(file, equal.getFirst());
                        }
                    }
                }
            }
        }
    }

    /** Groups files by so many of their first bytes, once decompressed. */
    private static Collection<List<Path>> withEqual(long bytes, List<Path> files) throws IOException {
        var groups = new LinkedHashMap<String, List<Path>>();
        for (Path file : files.size() > 1 ? files : List.<Path>of()) {
            MessageDigest digest = Fingerprint.newDigest();
            try (InputStream stored = Files.newInputStream(file);
                    InputStream in = Compression.plain(stored)) {
                for (long left = bytes; left > 0; left -= FIRST_BYTES) {
                    byte[] block = in.readNBytes(FIRST_BYTES);
                    if (block.length == 0) {
                        break;
                    }
                    digest.update(block);
                }
                groups.computeIfAbsent(Fingerprint.of(digest), _ -> new ArrayList<>())
                        .add(file);
            } catch (TidewaterException damaged) {
                // The load says what is wrong with it.
            }
        }
        return groups.values();
    }

    private static boolean areOne(Path file, Path other) throws IOException {
        return file.equals(other) || file.toRealPath().equals(other.toRealPath());
    }

    private static Path without(Pattern addition, Path file) {
        String name = addition.matcher(String.valueOf(file.getFileName())).replaceFirst("");
        return file.toAbsolutePath().normalize().resolveSibling(name);
    }

    private static TidewaterException mayBeACopy(Path file, Path other) {
        return refusal(file + " may be a copy of " + other
                + ", whose rows would count twice. Remove one, or give a glob that leaves it out.");
    }

    /** The folder of a job that has committed nothing yet gives only this to a shell's {@code folder/*}. */
    private static void refuseIfAllThatAWildcardFound(Path argument) throws IOException {
        if (!argument.endsWith(UNFINISHED) || !Files.isDirectory(argument)) {
            return;
        }
        try (Stream<Path> beside = Files.list(argument.toAbsolutePath().getParent())) {
            if (beside.filter(path -> !path.getFileName().toString().startsWith("."))
                            .count()
                    == 1) {
                throw refusal(argument + " is unfinished output, and all that its folder holds. To load it even so,"
                        + " name it as " + argument.resolve("."));
            }
        }
    }

    /** A shell's {@code folder/*} names these too. */
    private boolean isByProduct(Path argument) {
        if (arguments.size() == 1) {
            return false;
        }
        if (isMarker(argument)) {
            return true;
        }
        for (int i = 0; i < argument.getNameCount(); i++) {
            if (argument.getName(i).toString().equals(UNFINISHED)
                    && (i == argument.getNameCount() - 1 || hasVisibleFellow(argument, i))) {
                leftOut.add(argument);
                return true;
            }
        }
        return false;
    }

    /** A shell's wildcard matches {@code _staging} as it does any name, and by now nobody can tell if it was typed. */
    private void refuseIfMatchedByChance(Path argument) {
        if (isByProduct(argument)) {
            return;
        }
        for (int i = 0; i < argument.getNameCount(); i++) {
            Path name = argument.getName(i);
            if (name.toString().startsWith("_") && isHidden(name) && hasVisibleFellow(argument, i)) {
                throw refusal(argument + " may be unfinished output, since " + name + " starts with _. To leave it out,"
                        + " name the folder above it or quote the glob. To load it, give it a command of its own.");
            }
        }
    }

    /** Whether one wildcard could have given both this argument and another, whose name at that depth is not hidden. */
    private boolean hasVisibleFellow(Path argument, int depth) {
        return placesOfVisibleNames.contains(new Place(depth, argument.getNameCount()));
    }

    private List<Path> expand(Path argument) throws IOException {
        if (Files.isDirectory(argument)) {
            return walk(argument, Glob.ofAllIn(argument));
        }
        if (Files.exists(argument)) {
            return List.of(argument);
        }
        if (Files.exists(argument, LinkOption.NOFOLLOW_LINKS)) {
            throw brokenLink(argument);
        }
        return Glob.hasWildcard(argument) ? walk(argument, Glob.of(argument)) : List.of(argument);
    }

    private List<Path> walk(Path argument, Glob glob) throws IOException {
        var walk = new Walk(glob);
        Files.walkFileTree(glob.root(), Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, walk);
        if (walk.files.isEmpty()) {
            throw refusal("there are no files in " + argument);
        }
        return List.copyOf(walk.files);
    }

    private final class Walk extends SimpleFileVisitor<Path> {
        private final Glob glob;
        private final SortedSet<Path> files = new TreeSet<>();

        Walk(Glob glob) {
            this.glob = glob;
        }

        @Override
        public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) {
            return wantsAsFolder(folder) ? FileVisitResult.CONTINUE : FileVisitResult.SKIP_SUBTREE;
        }

        @Override
        public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            // Links are followed, so this one leads nowhere, and may have been a folder.
            if (attributes.isSymbolicLink() && wantsAsFolder(file)) {
                throw brokenLink(file);
            }
            if (!attributes.isSymbolicLink() && glob.covers(file) && isVisible(file)) {
                if (!attributes.isRegularFile()) {
                    throw refusal(file + " is neither a file nor a folder");
                }
                files.add(file);
            }
            return FileVisitResult.CONTINUE;
        }

        @Override
        public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
            if (!wantsAsFolder(file)) {
                return FileVisitResult.CONTINUE;
            }
            if (failure instanceof FileSystemLoopException) {
                throw refusal(file + " is a link to a folder that it lies in");
            }
            throw failure;
        }

        private boolean wantsAsFolder(Path path) {
            return path.equals(glob.root()) || (glob.leadsInto(path) && isVisible(path));
        }

        private boolean isVisible(Path path) {
            if (isHidden(path) && !isMarker(path)) {
                leftOut.add(path);
            }
            return !isHidden(path);
        }
    }

    private static boolean isMarker(Path path) {
        return MARKER.matcher(String.valueOf(path.getFileName())).matches();
    }

    /** Markers, checksums and unfinished output, such as {@code _SUCCESS} and {@code _temporary}. */
    private static boolean isHidden(Path path) {
        String name = String.valueOf(path.getFileName());
        return name.startsWith(".") || (name.startsWith("_") && !name.contains("="));
    }

    private static String named(List<Path> paths) {
        return paths.stream().limit(MOST_NAMED).map(Path::toString).collect(Collectors.joining(", "))
                + (paths.size() > MOST_NAMED ? " and " + (paths.size() - MOST_NAMED) + " more" : "");
    }

    private static TidewaterException brokenLink(Path link) {
        return refusal(link + " is a link to something that is missing or out of reach");
    }

    private static TidewaterException refusal(String message) {
        return new TidewaterException(ErrorCode.BAD_REQUEST, message);
    }
}
