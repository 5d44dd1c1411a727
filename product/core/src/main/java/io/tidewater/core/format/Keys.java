package io.tidewater.core.format;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.store.Buckets;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The name of every object in the bucket. Numbers are padded so that keys list in their order. */
public final class Keys {
    public static final String CLUSTER = "cluster";
    public static final String NODES = "nodes/";
    public static final String MAPS = "placement/";
    /**
     * Copies of evidence, each under the number of its bucket. The name sorts before {@link #SHARDS}, so a copy that
     * stops half way has the marks that show it.
     */
    public static final String MIRRORS = "mirrors/";

    /** The second copy of each heartbeat, in the second bucket. */
    public static final String SPARE_NODES = MIRRORS + "1/" + NODES;

    public static final String SHARDS = "shards/";
    public static final String UPLOADS = "objects/";
    public static final String TRASH = "trash/";
    public static final String DROPPED = "dropped/";

    /** Versions that a command has made from the logs alone. No record names them. */
    public static final String OFFLINE = "offline/";

    /** What a pack's key ends with. */
    public static final String PACK = "rows.pack";

    /** Nodes of formats 1 and 2 keep theirs one folder up, and would delete any there that they could not read. */
    private static final String CURRENT_HEARTBEATS = "v3/";

    /** Ends the key of a mark that no log has reached, since it stands for a loss that the log has gone on from. */
    public static final String AHEAD = "-ahead";

    /** From level 5, a metadata file's name ends with this, a digit of flags, a number and its checksum. */
    public static final String HEX_MARKS = "f5";

    private static final String MARKS = "/marks/";
    private static final int DIGITS = 12;
    private static final int TIME_DIGITS = 15;

    /** Matches what may follow a shard's name in a key. */
    static final String ANY_FOLDER = "/(?:" + LogFolder.IN + "(?<bucket>\\d{1,9})/)?";

    static final Pattern LOG_OBJECT =
            Pattern.compile("(?<folder>" + SHARDS + "\\d{3}[ab]*" + ANY_FOLDER + "log/)\\d+(?:-(?<id>[0-9a-f]+))?");

    private Keys() {}

    public static String map(long number) {
        return MAPS + padded(number, DIGITS);
    }

    public static boolean isMap(String key) {
        return key.matches(MAPS + "\\d{" + DIGITS + "}");
    }

    public static String heartbeat(String address) {
        return heartbeat(NODES, address);
    }

    public static String heartbeat(String folder, String address) {
        return currentHeartbeatsIn(folder)
                + Base64.getUrlEncoder().withoutPadding().encodeToString(address.getBytes(StandardCharsets.UTF_8));
    }

    /** Where one of the buckets that the cluster began with keeps its copies of the heartbeats, of every format. */
    public static String heartbeatsIn(int bucket) {
        return bucket == 0 ? NODES : MIRRORS + bucket + "/" + NODES;
    }

    /** Each key in it is a time, its last beat if another process only presumes so, and a run of a node that has ended. */
    public static String endedRunsIn(int bucket) {
        return MIRRORS + bucket + "/left/";
    }

    public static boolean isHeartbeat(String key) {
        return key.startsWith(NODES) || key.startsWith(SPARE_NODES);
    }

    /** The part of such a folder that running nodes use. */
    public static String currentHeartbeatsIn(String folder) {
        return folder + CURRENT_HEARTBEATS;
    }

    /** Whether a heartbeat's key is of format 1 or 2. */
    public static boolean isOldHeartbeat(String heartbeatKey) {
        return !heartbeatKey.contains(currentHeartbeatsIn(NODES));
    }

    public static String addressOf(String heartbeatKey) {
        return new String(
                Base64.getUrlDecoder().decode(heartbeatKey.substring(heartbeatKey.lastIndexOf('/') + 1)),
                StandardCharsets.UTF_8);
    }

    /** The folder in which the shard's log began. Only its state says where it is now. */
    public static String logOf(ShardId shard) {
        return LogFolder.firstOf(shard).log();
    }

    /** A position of the log's first segment. */
    public static String log(ShardId shard, long position) {
        return Segment.FIRST.at(position).keyIn(shard.name());
    }

    public static boolean isInALog(String key) {
        return LOG_OBJECT.matcher(key).matches();
    }

    /** For a log object's key, position 0 of that log. No log has it and no replay lists it, so writes are tried there. */
    public static Optional<String> trialBeside(String key) {
        Matcher log = LOG_OBJECT.matcher(key);
        return log.matches() ? Optional.of(log.group("folder") + padded(0, DIGITS)) : Optional.empty();
    }

    public static boolean isLogTrial(String key) {
        return trialBeside(key).filter(key::equals).isPresent();
    }

    /** The marks of a first shard and all its descendants, given the name of any of them. */
    public static String marksOfRoot(String shard) {
        return SHARDS + ShardId.rootOf(shard) + MARKS;
    }

    /** Where one bucket keeps copies of those marks, apart from the logs that they vouch for. */
    public static String spareMarksOfRoot(int bucket, String shard) {
        return MIRRORS + bucket + MARKS + ShardId.rootOf(shard) + "/";
    }

    /**
     * An empty object, by which {@code accept-loss} tells the owners of a first shard and all its descendants that this
     * incarnation is over. Each bucket has its own, since a log's writer depends on no other.
     */
    public static String ended(int bucket, ShardId shard, long incarnation) {
        return MIRRORS + bucket + "/ended/" + shard.rootName() + "/" + incarnation;
    }

    /** Where {@code accept-loss} notes how far each log went in which it found no loss, for a first shard and its descendants. */
    public static String foundWholeIn(ShardId shard) {
        return MIRRORS + "0/whole/" + shard.rootName() + "/";
    }

    /** Begins the key of such a note, an empty object. The position follows. */
    public static String foundWhole(ShardId shard, long incarnation) {
        return foundWholeIn(shard) + shard.name() + "/" + incarnation + "/";
    }

    /** Whether a note in that folder is of the shard, an ancestor or a descendant. */
    public static boolean isFoundWholeFor(String key, ShardId shard) {
        String noted = key.substring(foundWholeIn(shard).length()).split("/", -1)[0];
        return noted.startsWith(shard.name()) || shard.name().startsWith(noted);
    }

    /** The same note under this shard's name, if it is an ancestor's. */
    public static Optional<String> inheritedNote(String key, ShardId shard) {
        String[] parts = key.substring(foundWholeIn(shard).length()).split("/", 2);
        return !key.endsWith("/")
                        && shard.name().startsWith(parts[0])
                        && !shard.name().equals(parts[0])
                ? Optional.of(foundWholeIn(shard) + shard.name() + "/" + parts[1])
                : Optional.empty();
    }

    /** One shard's marks, in either kind of folder. */
    public static String marksOf(String folder, String shard) {
        return folder + shard + "/";
    }

    /** An empty object, which shows that the shard's log once reached this position. */
    public static String mark(String shard, long position) {
        return mark(marksOfRoot(shard), shard, position);
    }

    public static String mark(String folder, String shard, long position) {
        return marksOf(folder, shard) + padded(position, DIGITS);
    }

    public static boolean isMark(String key) {
        return key.startsWith(SHARDS) && key.contains(MARKS);
    }

    public static String shardOfMark(String key) {
        int end = key.lastIndexOf('/');
        return key.substring(key.lastIndexOf('/', end - 1) + 1, end);
    }

    /** In the folder in which the log began, which has a snapshot or a marker from the first snapshot there on. */
    public static String snapshotsOf(ShardId shard) {
        return snapshotsOf(shard.name());
    }

    public static String snapshotsOf(String shard) {
        return new LogFolder(shard, null).snapshots();
    }

    public static String snapshot(ShardId shard, long position) {
        return LogFolder.firstOf(shard).snapshot(position);
    }

    public static String uploadsOf(ShardId shard) {
        return UPLOADS + shard + "/";
    }

    /** The name of an epoch in the ledger, and where its packs lie while the log is in its first folder. */
    public static String uploadsOf(ShardId shard, long epoch) {
        return LogFolder.firstOf(shard).uploads(epoch);
    }

    /** Where the packs of the epoch with that name may lie: a prefix in each bucket. */
    public static List<String> uploadsAnywhere(String uploadsOfEpoch, Buckets buckets) {
        UploadKey epoch = UploadKey.of(upload(uploadsOfEpoch, 0)).orElseThrow();
        return new LogFolder(epoch.shard(), null)
                .inEach(buckets).stream()
                        .map(folder -> folder.uploads(epoch.epoch()))
                        .toList();
    }

    /** Where {@link #HEX_MARKS} stands in a metadata file's key, or -1 if its name has an earlier form. */
    public static int hexMarksIn(String metadataKey) {
        int end = metadataKey.lastIndexOf('-', metadataKey.lastIndexOf('-') - 1);
        int at = end - HEX_MARKS.length() - 1;
        return metadataKey.startsWith(HEX_MARKS, at) && metadataKey.startsWith("-", at - 1) ? at : -1;
    }

    /** What the keys of one upload start with. */
    public static String upload(String uploadsOfEpoch, long number) {
        return uploadsOfEpoch + padded(number, DIGITS) + "-";
    }

    /** An empty object, for a tombstone that the shard or one of its relatives no longer holds. An id may be any text. */
    public static String tombstone(ShardId shard, String tableId) {
        return DROPPED + shard.rootName() + "/" + UUID.nameUUIDFromBytes(tableId.getBytes(StandardCharsets.UTF_8));
    }

    public static String trashOf(ShardId shard) {
        return TRASH + shard.rootName() + "/";
    }

    public static String trash(ShardId shard, long dueMillis, long epoch, long number) {
        return trashOf(shard) + padded(Math.max(0, dueMillis), TIME_DIGITS) + "-" + shard + "-" + epoch + "-" + number;
    }

    /** The number that the key's last segment starts with: a position, or when trash is due. */
    public static long numberIn(String key) {
        return numberAt(key, key.lastIndexOf('/') + 1);
    }

    private static long numberAt(String key, int start) {
        int dash = key.indexOf('-', start);
        try {
            return Long.parseLong(key, start, dash < 0 ? key.length() : dash, 10);
        } catch (NumberFormatException e) {
            throw new TidewaterException(ErrorCode.CORRUPT, "object " + key + " is not one that Tidewater writes", e);
        }
    }

    static String position(long position) {
        return padded(position, DIGITS);
    }

    static String padded(long number, int digits) {
        String text = Long.toString(number);
        return "0".repeat(Math.max(0, digits - text.length())) + text;
    }
}
