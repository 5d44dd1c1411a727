package io.tidewater.lake.maintenance;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.Manifest.Kind;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/**
 * Brings a partition's small files together when one manifest cannot list all of a table's. Each partition has a key of bits, and
 * a shelf is a manifest of files whose keys share a prefix, for which it is named. Shelves of one name are folded, which joins their
 * files. If that leaves too many for one, they go on by their next bit. So a round reads a bounded number of entries, an entry is
 * written a logarithmic number of times, and periods that have ended are never read again. Pure.
 */
final class Shelves {
    private static final Pattern IN_NAME = Pattern.compile("-p(\\p{XDigit}{16})-");
    private static final int MOST_BYTES_OF_A_VALUE = 256;

    /** A manifest to write. Its stem is part of its name. */
    record Shelf(Kind kind, String stem, List<DataFile> files) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Keyed(byte[] key, DataFile file) {
        boolean bit(int at) {
            return at / Byte.SIZE < key.length && (key[at / Byte.SIZE] & (0x80 >> (at % Byte.SIZE))) != 0;
        }
    }

    private Shelves() {}

    /** Some shelves of one name, if any share theirs. */
    static List<Manifest> toFold(List<Manifest> all) {
        return all.stream()
                .filter(manifest -> manifest.is(Kind.SHELF))
                .collect(Collectors.groupingBy(
                        shelf -> shelf.partitionSpecId() + stemOf(shelf), LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .filter(alike -> alike.size() > 1)
                .findFirst()
                .orElse(List.of());
    }

    static String stemOf(Manifest shelf) {
        Matcher named = IN_NAME.matcher(shelf.path().substring(shelf.path().lastIndexOf('/') + 1));
        return named.find() ? named.group() : "";
    }

    /** Shelves of at most so many files each. If one will do, it has this stem, or without one that of its files. */
    static List<Shelf> of(PartitionSpec spec, List<DataFile> files, int most, @Nullable String stem) {
        int[] order = IntStream.range(0, spec.fields().size())
                .boxed()
                .sorted(Comparator.comparing(at -> !isTime(spec, at)))
                .mapToInt(at -> at)
                .toArray();
        List<Keyed> sorted = files.stream()
                .map(file -> new Keyed(keyOf(file, order), file))
                .sorted(Comparator.comparing(Keyed::key, Arrays::compareUnsigned))
                .toList();
        var shelves = new ArrayList<Shelf>();
        if (!sorted.isEmpty()) {
            divide(sorted, most, stem != null ? stem : stemOf(sorted.getFirst(), sharedBits(sorted)), shelves);
        }
        return shelves;
    }

    private static void divide(List<Keyed> sorted, int most, String stem, List<Shelf> shelves) {
        int shared = sharedBits(sorted);
        int zeros = (int) sorted.stream().filter(each -> !each.bit(shared)).count();
        List<DataFile> files = sorted.stream().map(Keyed::file).toList();
        if (sorted.size() <= most) {
            shelves.add(new Shelf(Kind.SHELF, stem, files));
        } else if (zeros == sorted.size()) {
            // They are of one partition, and could not be joined.
            files.stream()
                    .gather(Gatherers.windowFixed(most))
                    .forEach(some -> shelves.add(new Shelf(Kind.SETTLED, "", some)));
        } else {
            for (List<Keyed> half : List.of(sorted.subList(0, zeros), sorted.subList(zeros, sorted.size()))) {
                divide(half, most, stemOf(half.getFirst(), shared + 1), shelves);
            }
        }
    }

    private static int sharedBits(List<Keyed> sorted) {
        int length = Byte.SIZE * sorted.getLast().key.length;
        return IntStream.range(0, length)
                .filter(at -> sorted.getFirst().bit(at) != sorted.getLast().bit(at))
                .findFirst()
                .orElse(length);
    }

    private static String stemOf(Keyed any, int bits) {
        byte[] prefix = new byte[bits];
        for (int at = 0; at < bits; at++) {
            prefix[at] = (byte) (any.bit(at) ? 1 : 0);
        }
        return "-p" + HexFormat.of().toHexDigits(UUID.nameUUIDFromBytes(prefix).getLeastSignificantBits()) + "-";
    }

    static boolean isTime(PartitionSpec spec, int field) {
        Type.TypeID source =
                spec.schema().findType(spec.fields().get(field).sourceId()).typeId();
        return source == Type.TypeID.DATE || source == Type.TypeID.TIMESTAMP;
    }

    /** It keeps the values' order, so that readers can skip shelves. Keys that are equal by chance only share a shelf. */
    private static byte[] keyOf(DataFile file, int[] order) {
        var key = new ByteArrayOutputStream();
        for (int field : order) {
            Object value = file.partition().get(field, Object.class);
            if (value instanceof Number number) {
                long whole = number instanceof BigDecimal decimal
                        ? decimal.unscaledValue().longValue()
                        : number.longValue();
                key.writeBytes(ByteBuffer.allocate(Long.BYTES)
                        .putLong(whole ^ Long.MIN_VALUE)
                        .array());
            } else {
                byte[] bytes = value instanceof ByteBuffer buffer
                        ? ByteBuffers.toByteArray(buffer)
                        : String.valueOf(value).getBytes(UTF_8);
                key.write(bytes, 0, Math.min(bytes.length, MOST_BYTES_OF_A_VALUE));
                key.writeBytes(ByteBuffer.allocate(1 + Integer.BYTES)
                        .putInt(1, Arrays.hashCode(bytes))
                        .array());
            }
        }
        return key.toByteArray();
    }
}
