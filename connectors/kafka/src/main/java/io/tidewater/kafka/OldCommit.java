package io.tidewater.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.api.table.TableName;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Reads the progress that release 0.4 kept in a commit's metadata: {@code SIGNATURE LAST LEDGER REACHED}. The ledger is
 * {@code UNLISTED;ORIGIN;START;...,TABLE=OFFSET,...}, with numbers in base 36 and a hash for each table's name.
 */
final class OldCommit {
    private static final int RADIX = Character.MAX_RADIX;

    private OldCommit() {}

    /** Gives null unless that release made this commit for this very topic. */
    static @Nullable Progress progressIn(
            @Nullable OffsetAndMetadata commit, TopicPartition partition, Source source, Inventory inventory) {
        String[] words = commit == null ? new String[0] : commit.metadata().split(" ", -1);
        if (commit == null || words.length != 4 || !words[0].equals(source.signature())) {
            return null;
        }
        String[] ledger = words[2].split("[,=]", -1);
        String[] head = ledger[0].split(";", -1);
        var offsets = new HashMap<String, Long>();
        for (int i = 2; i < ledger.length; i += 2) {
            offsets.put(ledger[i - 1], Long.parseLong(ledger[i], RADIX));
        }
        var place = new Place(commit.offset(), Cursor.parse(words[1]));
        long start = Long.parseLong(head[2], RADIX);
        // A table that the ledger had no room for may have had records up to here.
        long unlisted = Long.parseLong(head[0], RADIX);
        var tables = inventory.cursorsOf(inventory.tablesFor(partition.topic()), partition, source);
        tables.replaceAll((table, present) -> {
            long unknown = present.equals(Cursor.NONE) || unlisted <= start ? 0 : unlisted;
            long had = Objects.requireNonNullElse(offsets.get(keyOf(table)), unknown);
            return had > present.offset() ? Cursor.at(had) : present;
        });
        tables.values().removeIf(Cursor.NONE::equals);
        long floor = Math.min(start, place.passed().offset());
        boolean isFloorInDoubt = floor > 0 && !head[1].equals("MIRROR") && !head[1].equals("END");
        return new Progress(source, 0, floor, isFloorInDoubt, Progress.NONE, place, List.of(), tables);
    }

    /** Whether a cursor is that release's note of where a mirror took over. */
    static boolean notesAMirror(String cursor) {
        return cursor.startsWith("0 ^");
    }

    private static String keyOf(TableName table) {
        long hash = UUID.nameUUIDFromBytes(table.toString().getBytes(UTF_8)).getLeastSignificantBits();
        return Long.toString(hash & ((1L << 41) - 1), RADIX);
    }
}
