package io.tidewater.cli.rows;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** An argument with wildcards. A folder that it matches stands for all that is below it, as it does in a shell. */
final class Glob {
    private static final Pattern WILDCARD = Pattern.compile("[*?\\[{]");

    private final Path root;
    private final PathMatcher whole;

    /** For the first name of the glob, the first two, and so on, short of the whole. */
    private final List<PathMatcher> beginnings = new ArrayList<>();

    /** Whether one wildcard can stand for several names, so that any folder may hold a match. */
    private final boolean crossesFolders;

    private Glob(Path root, String glob) {
        this.root = root;
        this.whole = matcherOf(glob);
        this.crossesFolders = glob.matches("(?s).*(\\*\\*|\\{[^}]*/).*");
        for (int slash = glob.indexOf('/'); slash >= 0 && !crossesFolders; slash = glob.indexOf('/', slash + 1)) {
            beginnings.add(matcherOf(glob.substring(0, slash)));
        }
    }

    static boolean hasWildcard(Path argument) {
        return WILDCARD.matcher(argument.toString()).find();
    }

    static Glob of(Path argument) {
        Path root = argument.isAbsolute() ? argument.getRoot() : Path.of("");
        int plain = 0;
        while (!hasWildcard(argument.getName(plain))) {
            root = root.resolve(argument.getName(plain++));
        }
        try {
            return new Glob(
                    root, argument.subpath(plain, argument.getNameCount()).toString());
        } catch (PatternSyntaxException e) {
            throw new TidewaterException(
                    ErrorCode.BAD_REQUEST, argument + " is no file or glob: " + e.getDescription());
        }
    }

    static Glob ofAllIn(Path folder) {
        return new Glob(folder, "*");
    }

    /** The folder above the first wildcard. */
    Path root() {
        return root;
    }

    /** Whether it matches this path below its root, or a folder on the way there. */
    boolean covers(Path path) {
        for (Path part = root.relativize(path); part != null; part = part.getParent()) {
            if (whole.matches(part)) {
                return true;
            }
        }
        return false;
    }

    /** Whether it could cover something in this folder. */
    boolean leadsInto(Path folder) {
        return crossesFolders
                || covers(folder)
                || beginnings.stream().anyMatch(beginning -> beginning.matches(root.relativize(folder)));
    }

    private PathMatcher matcherOf(String glob) {
        // As in a shell, **/ also stands for no folder at all.
        return root.getFileSystem().getPathMatcher("glob:" + glob.replace("**/", "{**/,}"));
    }
}
