package io.tidewater.cli.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.formats.context.FolderValues;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** What links mean for a load: which folders a file lies under, and which names stand for the same rows. */
final class Links {
    /** Linux's limit, which only a link that is changed meanwhile can pass. */
    private static final int MOST_LINKS = 40;

    /** @param entry its place in the real folder, where it may itself be a link */
    private record Name(Path spelled, Path entry, Path real, Object identity, FolderValues values) {
        static Name of(Path file) throws IOException {
            if (!Files.isRegularFile(file)) {
                return new Name(file, file, file, file, new FolderValues(List.of()));
            }
            Path entry = file.toAbsolutePath().resolveSibling(".").toRealPath().resolve(file.getFileName());
            Path real = file.toRealPath();
            Object inode = Files.readAttributes(file, BasicFileAttributes.class).fileKey();
            // Some network file systems give many files one number.
            Object identity = inode == null ? real : List.of(inode, Files.size(file), Files.getLastModifiedTime(file));
            return new Name(file, entry, real, identity, valuesOf(file));
        }
    }

    /**
     * @param whole the file's path once a link in it is followed
     * @param fromLink the folders that this link leads through, and then a file's name
     */
    private record Hop(Path whole, Path fromLink) {}

    private Links() {}

    /** The file's path as it was spelled, and then as each link in it is followed, outermost first. */
    static List<Path> waysTo(Path file) throws IOException {
        var ways = new ArrayList<>(List.of(file.toAbsolutePath()));
        hopsTo(file).forEach(hop -> ways.add(hop.whole()));
        return ways;
    }

    /** Only folders that the path or a link spells out give values: not those above the working folder, or above a link. */
    static FolderValues valuesOf(Path file) throws IOException {
        var named = new ArrayList<>(List.of(file));
        hopsTo(file).forEach(hop -> named.add(hop.fromLink()));
        return new FolderValues(named);
    }

    private static List<Hop> hopsTo(Path file) throws IOException {
        var hops = new ArrayList<Hop>();
        Path rest = file.toAbsolutePath();
        Path done = rest.getRoot();
        for (int i = 0; i < rest.getNameCount() && hops.size() < MOST_LINKS; i++) {
            done = done.resolve(rest.getName(i));
            if (Files.isSymbolicLink(done)) {
                Path target = done.resolveSibling(Files.readSymbolicLink(done));
                Path fromLink = done.resolveSibling(".").normalize().relativize(target.normalize());
                Path below = i + 1 == rest.getNameCount() ? Path.of("") : rest.subpath(i + 1, rest.getNameCount());
                hops.add(new Hop(
                        target.resolve(below),
                        i + 1 == rest.getNameCount() ? fromLink : fromLink.resolve(rest.getFileName())));
                rest = target.resolve(below);
                done = rest.getRoot();
                i = -1;
            }
        }
        return hops;
    }

    /** Two names of one file stand for the same rows, unless their folders give those rows different values. */
    static List<Path> withoutAliases(List<Path> files) throws IOException {
        var names = new ArrayList<Name>();
        for (Path file : files) {
            names.add(Name.of(file));
        }
        var listed = names.stream().map(Name::entry).collect(Collectors.toSet());
        var kept = new ArrayList<Name>();
        Map<Object, List<Integer>> placesByFile = new HashMap<>();
        for (Name name : names) {
            List<Integer> places = placesByFile.computeIfAbsent(name.identity(), _ -> new ArrayList<>());
            int place = places.stream()
                    .filter(at -> agree(kept.get(at).values(), name.values()))
                    .findFirst()
                    .orElse(-1);
            if (place < 0) {
                places.add(kept.size());
                kept.add(name);
                continue;
            }
            Name earlier = kept.get(place);
            boolean hardLinked = !earlier.real().equals(name.real());
            if (hardLinked || (!earlier.entry().equals(name.entry()) && !listed.contains(name.real()))) {
                // Content-addressed stores and deduplicators link files that merely have equal contents.
                throw new TidewaterException(
                        ErrorCode.BAD_REQUEST,
                        earlier.spelled() + " and " + name.spelled() + " are links to one file, whose rows may be meant"
                                + " once or twice: leave one out, or replace it with a copy");
            }
            if (!earlier.values().include(name.values())) {
                kept.set(place, name);
            }
        }
        return kept.stream().map(Name::spelled).toList();
    }

    private static boolean agree(FolderValues one, FolderValues other) {
        return one.include(other) || other.include(one);
    }
}
