package io.tidewater.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.api.table.TableName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * How far each table's cursor had come when a partition was read up to some place. A table whose cursor is now lower has lost
 * records, as in a restore. A low cursor alone does not show that, since the later records may all have gone to other tables.
 */
final class Ledger {
    /** Why the sink began to read where it did, which says what the records before that offset mean. */
    enum Origin {
        /** An operator has skipped them. */
        CHOSEN,
        /** They were stored from another Kafka cluster. */
        MIRROR,
        /** Release 0.3 had passed them, and did not note whether it had stored them. */
        OLD_COMMIT,
        /** There was no commit, and the consumer began at the partition's end. */
        END
    }

    /** At most 19 characters each, where brokers allow a commit 4,096. */
    private static final int MOST_WRITTEN_TABLES = 200;

    private static final int RADIX = Character.MAX_RADIX;

    private final Map<String, Long> offsets = new HashMap<>();

    /** No table that is not listed had a record from this offset on. */
    private long unlisted;

    /** Kafka had deleted the records before it when the sink went back for a table that is not listed. */
    private long expired;

    private String id = keyOf(UUID.randomUUID().toString());
    private final Origin origin;
    private final long start;
    private long straysBefore;

    Ledger(Origin origin, long start) {
        this.origin = origin;
        this.start = start;
        this.unlisted = start - skippedBefore();
        this.straysBefore = start;
    }

    static Ledger parse(String text) {
        String[] words = text.split("[,=]", -1);
        String[] head = words[0].split(";", -1);
        var ledger = new Ledger(Origin.CHOSEN, 0);
        if (head.length > 1) {
            ledger = new Ledger(Origin.valueOf(head[1]), Long.parseLong(head[2], RADIX));
            ledger.straysBefore = Long.parseLong(head[3], RADIX);
        }
        if (head.length > 4) {
            ledger.expired = Long.parseLong(head[4], RADIX);
            ledger.id = head[5];
        }
        ledger.unlisted = Long.parseLong(head[0], RADIX);
        // A table that has dropped off the list may have been made again since.
        ledger.straysBefore = Math.max(ledger.straysBefore, ledger.unlisted);
        for (int i = 2; i < words.length; i += 2) {
            // Builds before 0.4.0's release wrote other notes here too.
            if (!words[i].contains(";")) {
                ledger.offsets.put(words[i - 1], Long.parseLong(words[i], RADIX));
            }
        }
        return ledger;
    }

    /** It lasts until the offsets are set or reset. */
    String id() {
        return id;
    }

    Origin origin() {
        return origin;
    }

    long start() {
        return start;
    }

    /** Records before it go only to a table that is known to have lost some. */
    long skippedBefore() {
        return origin == Origin.CHOSEN || origin == Origin.MIRROR ? start : 0;
    }

    /** From this offset on, every record has reached its table. */
    long straysBefore() {
        return straysBefore;
    }

    void addStray(long offset) {
        straysBefore = Math.max(straysBefore, offset + 1);
    }

    boolean lists(TableName table) {
        return offsets.containsKey(keyOf(table));
    }

    /** A table whose cursor has come this far lacks nothing. */
    long offsetOf(TableName table, boolean wasRepaired) {
        return offsets.getOrDefault(keyOf(table), wasRepaired ? Math.max(unlisted, expired) : unlisted);
    }

    void put(TableName table, long offset) {
        if (offset > skippedBefore() || lists(table)) {
            offsets.put(keyOf(table), offset);
        }
    }

    /** Notes a cursor that the start has left behind, so that a later loss does not pass for part of the skip. */
    void noteAtStart(TableName table, long offset) {
        if (offset <= start) {
            offsets.put(keyOf(table), offset);
        }
    }

    /** Whether each of the table's records from this offset on is still to come. */
    boolean isYetToOffer(TableName table, long offset) {
        return origin == Origin.CHOSEN && start <= offset && !lists(table) && Math.max(unlisted, expired) == 0;
    }

    /** Every record from this offset on will be read again. A table that had a cursor is still expected to have one. */
    void goBackTo(long offset) {
        offsets.replaceAll((table, own) -> Math.min(own, Math.max(1, offset)));
        unlisted = Math.min(unlisted, offset);
    }

    /** For when all that Kafka still has will be read again. */
    void forgetUnlistedBefore(long earliest) {
        expired = Math.max(expired, Math.min(unlisted, earliest));
        unlisted = 0;
    }

    /** 41 bits, which are eight characters. */
    static String keyOf(Object name) {
        long hash = UUID.nameUUIDFromBytes(name.toString().getBytes(UTF_8)).getLeastSignificantBits();
        return Long.toString(hash & ((1L << 41) - 1), RADIX);
    }

    /** Lists the tables that were written last. */
    @Override
    public String toString() {
        List<Map.Entry<String, Long>> latestFirst = offsets.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .toList();
        long leftOut = latestFirst.size() > MOST_WRITTEN_TABLES
                ? latestFirst.get(MOST_WRITTEN_TABLES).getValue()
                : 0;
        var text = new StringBuilder(Long.toString(Math.max(unlisted, leftOut), RADIX));
        text.append(";" + origin + ";" + Long.toString(start, RADIX) + ";" + Long.toString(straysBefore, RADIX));
        text.append(";" + Long.toString(expired, RADIX) + ";" + id);
        latestFirst.stream()
                .limit(MOST_WRITTEN_TABLES)
                .forEach(table -> text.append(',' + table.getKey() + '=' + Long.toString(table.getValue(), RADIX)));
        return text.toString();
    }
}
