package io.tidewater.lake.commit;

import io.tidewater.api.table.BaseTable;
import io.tidewater.api.table.TableDefinition;
import io.tidewater.core.port.Lake.Upkeep;
import io.tidewater.lake.compat.StaleManifests;
import io.tidewater.lake.object.RawBytes;

/** A metadata file's name says whether stock readers misread any of its files, so that nobody need read it to know. Pure. */
public final class VersionNames {
    private static final String SOUND = "v-3";
    private static final String OUTDATED = "v-3o";

    /** These were judged by today's rules, except that a widened int or float was let be. Before them came a bare "v". */
    private static final String SECOND = "v-2";

    /** Marks an outdated version whose files only hold dropped values. */
    private static final String LEGIBLE = "legible-";

    /** Marks a version with enough new files to be worth a round if it stays the last. */
    private static final String LOOSE = "loose-";

    private VersionNames() {}

    static String loose(String keyPrefix) {
        return keyPrefix + LOOSE;
    }

    static String legible(String keyPrefix) {
        return keyPrefix + LEGIBLE;
    }

    public static boolean mayBeMisread(TableDefinition table, BaseTable base) {
        return upkeepOf(table, base) == Upkeep.RENEWAL && !base.metadataKey().contains(LEGIBLE);
    }

    /** With no node to find out, an earlier release's version has the benefit of the doubt. */
    public static boolean wasFoundMisleading(BaseTable base) {
        return has(base, OUTDATED) && !base.metadataKey().contains(LEGIBLE);
    }

    /** The key for a copy that has later columns than its files were judged by. The first round of its renewal judges them. */
    public static String asOutdated(String key) {
        return key.replace(LEGIBLE, "").replaceFirst("(?:" + SOUND + "|" + SECOND + ")(-[^-/]+)$", OUTDATED + "$1");
    }

    static String stemOf(boolean outdated) {
        return outdated ? OUTDATED : SOUND;
    }

    /** For an earlier release's version it errs towards a renewal, whose first round finds out. */
    public static Upkeep upkeepOf(TableDefinition table, BaseTable base) {
        Upkeep ifTidy =
                RawBytes.in(base.metadataKey()) > 0 || base.metadataKey().contains(LOOSE)
                        ? Upkeep.SETTLING
                        : Upkeep.NONE;
        Upkeep otherwise = base.wantsMaintenance() ? Upkeep.TIDYING : ifTidy;
        if (base.manifestListKey() == null || has(base, SOUND)) {
            return otherwise;
        }
        boolean foundSound = has(base, SECOND) && !base.wantsMaintenance() && table.schemaId() == 0;
        return has(base, OUTDATED) || (!foundSound && StaleManifests.mayBeInherited(table))
                ? Upkeep.RENEWAL
                : otherwise;
    }

    /** Whether it may list its schemas as release 0.1 did. */
    static boolean isBare(BaseTable base) {
        return !has(base, SOUND) && !has(base, OUTDATED) && !has(base, SECOND);
    }

    private static boolean has(BaseTable base, String stem) {
        String key = base.metadataKey();
        return key.startsWith(stem, key.lastIndexOf('-') - stem.length());
    }
}
