package io.tidewater.core.format.backup;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A place in a chain of changes.
 *
 * @param chain the number of the run from which the chain starts. The runs that a follower makes on its way do not end it
 * @param number from 1
 */
public record ChangePlace(long chain, long number) {
    private static final Pattern KEY = Pattern.compile(Change.FOLDER + "(\\d{1,18})/(\\d{12})(-.+)?");

    /** That of a change's key, or of one of its parts'. */
    public static Optional<ChangePlace> of(String key) {
        Matcher parts = KEY.matcher(key);
        return parts.matches()
                ? Optional.of(new ChangePlace(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2))))
                : Optional.empty();
    }

    public ChangePlace next() {
        return new ChangePlace(chain, number + 1);
    }

    public boolean precedesOrIs(ChangePlace other) {
        return chain < other.chain || (chain == other.chain && number <= other.number);
    }

    public String folder() {
        return Change.FOLDER + chain + "/";
    }

    public String key() {
        return folder() + String.format(Locale.ROOT, "%012d", number);
    }

    public String keyOfPart(String id, int part) {
        return key() + "-" + id + "-" + part;
    }
}
