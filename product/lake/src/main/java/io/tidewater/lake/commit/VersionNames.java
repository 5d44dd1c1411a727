package io.tidewater.lake.commit;

import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.format.Keys;
import io.tidewater.core.port.Lake.Upkeep;
import io.tidewater.lake.compat.StaleManifests;
import io.tidewater.lake.object.RawBytes;
import java.util.regex.Pattern;

/**
 * A metadata file's name says whether stock readers misread any of its files, so that nobody need read it to know. From level 5 it
 * says so in hex digits, since Trino refuses any other letter in a file that is registered in another catalog. Pure.
 */
public final class VersionNames {
    private static final int HEX_FROM_LEVEL = 5;
    private static final String SOUND = "v-3";
    private static final String OUTDATED = "v-3o";

    /** These were judged by today's rules, except that a widened int or float was let be. Before them came a bare "v". */
    private static final String SECOND = "v-2";

    private static final String LEGIBLE = "legible-";
    private static final String LOOSE = "loose-";
    private static final Pattern EARLIER_MARKS = Pattern.compile("(?:whole-|loose-|legible-|r\\d+-)*v-[23]o?$");

    /**
     * @param outdated whether some of its files are yet to be written again for stock readers
     * @param legible whether those only hold dropped values
     * @param loose whether it has enough new files to be worth a round if it stays the last
     * @param rawBytes those that are uncompressed, if they swell the table
     */
    record Marks(boolean outdated, boolean legible, boolean loose, long rawBytes) {
        static Marks in(String key) {
            int at = Keys.hexMarksIn(key);
            if (at < 0) {
                return new Marks(has(key, OUTDATED), key.contains(LEGIBLE), key.contains(LOOSE), RawBytes.in(key));
            }
            int flags = Character.digit(key.charAt(at + Keys.HEX_MARKS.length()), 16);
            long rawBytes = Long.parseLong(key, key.indexOf('-', at) + 1, key.lastIndexOf('-'), 10);
            return new Marks((flags & 1) != 0, (flags & 2) != 0, (flags & 4) != 0, rawBytes);
        }

        /** The key up to its checksum. */
        String stemAfter(String keyPrefix, int level) {
            if (level >= HEX_FROM_LEVEL) {
                int flags = (outdated ? 1 : 0) | (legible ? 2 : 0) | (loose ? 4 : 0);
                return keyPrefix + Keys.HEX_MARKS + flags + "-" + rawBytes;
            }
            return RawBytes.prefixed(keyPrefix + (loose ? LOOSE : "") + (legible ? LEGIBLE : ""), rawBytes)
                    + (outdated ? OUTDATED : SOUND);
        }
    }

    private VersionNames() {}

    public static boolean mayBeMisread(TableDefinition table, BaseTable base) {
        return upkeepOf(table, base) == Upkeep.RENEWAL
                && !Marks.in(base.metadataKey()).legible();
    }

    /** With no node to find out, an earlier release's version has the benefit of the doubt. */
    public static boolean wasFoundMisleading(BaseTable base) {
        Marks marks = Marks.in(base.metadataKey());
        return marks.outdated() && !marks.legible();
    }

    /**
     * The key for a copy in a restored cluster, which is at the newest level. A name that was not judged by today's rules has no form in
     * hex digits, and stays.
     *
     * @param hasLaterColumns than its files were judged by. The first round of its renewal then judges them
     */
    public static String ofCopy(String key, boolean hasLaterColumns) {
        if (!isJudged(key) && !(hasLaterColumns && has(key, SECOND))) {
            return key;
        }
        Marks marks = Marks.in(key);
        Marks kept = hasLaterColumns ? new Marks(true, false, marks.loose(), marks.rawBytes()) : marks;
        int checksumAt = key.lastIndexOf('-');
        int at = Keys.hexMarksIn(key);
        String prefix =
                at < 0 ? EARLIER_MARKS.matcher(key.substring(0, checksumAt)).replaceFirst("") : key.substring(0, at);
        return kept.stemAfter(prefix, HEX_FROM_LEVEL) + key.substring(checksumAt);
    }

    /** For an earlier release's version it errs towards a renewal, whose first round finds out. */
    public static Upkeep upkeepOf(TableDefinition table, BaseTable base) {
        String key = base.metadataKey();
        Marks marks = Marks.in(key);
        Upkeep ifTidy = marks.rawBytes() > 0 || marks.loose() ? Upkeep.SETTLING : Upkeep.NONE;
        Upkeep otherwise = base.wantsMaintenance() ? Upkeep.TIDYING : ifTidy;
        if (base.manifestListKey() == null || (isJudged(key) && !marks.outdated())) {
            return otherwise;
        }
        boolean foundSound = has(key, SECOND) && !base.wantsMaintenance() && table.schemaId() == 0;
        return marks.outdated() || (!foundSound && StaleManifests.mayBeInherited(table)) ? Upkeep.RENEWAL : otherwise;
    }

    /** Whether it may list its schemas as release 0.1 did. */
    static boolean isBare(BaseTable base) {
        return !isJudged(base.metadataKey()) && !has(base.metadataKey(), SECOND);
    }

    private static boolean isJudged(String key) {
        return Keys.hexMarksIn(key) >= 0 || has(key, SOUND) || has(key, OUTDATED);
    }

    private static boolean has(String key, String stem) {
        return key.startsWith(stem, key.lastIndexOf('-') - stem.length());
    }
}
