package io.tidewater.lake.iceberg;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Metrics;

/**
 * A position delete file as a delete manifest lists it. Only a table with a primary key has any. Each belongs to one data file, and
 * lists that file's superseded rows and its markers (rule K4). Its name counts both, so nobody need open it to count a table's rows.
 *
 * @param sequence that of the snapshot which added it
 */
public record DeleteEntry(String location, long sizeBytes, String dataLocation, long snapshotId, long sequence) {

    public static final String EXTENSION = ".deletes.parquet";

    private static final int PATH_ID = MetadataColumns.DELETE_FILE_PATH.fieldId();
    private static final int POSITION_ID = MetadataColumns.DELETE_FILE_POS.fieldId();
    private static final Pattern IN_NAME =
            Pattern.compile("-(\\d{1,10})_(\\d{1,10})_(\\d{1,10})-\\p{XDigit}{8}\\.deletes\\.parquet$");

    /**
     * What a delete file's name says.
     *
     * @param bitmapBytes the size of the markers' bitmap, which lies just before the footer's checksum
     */
    public record Counts(long superseded, long markers, int bitmapBytes) {

        public static Counts in(String location) {
            Matcher named = IN_NAME.matcher(location).region(location.lastIndexOf('/') + 1, location.length());
            if (!named.find()) {
                throw new TidewaterException(ErrorCode.CORRUPT, location + " is not named like a delete file");
            }
            return new Counts(
                    Long.parseLong(named.group(1)), Long.parseLong(named.group(2)), Integer.parseInt(named.group(3)));
        }

        /** The file's name, but for its checksum and extension. */
        public String named(String stem) {
            return stem + "-" + superseded + "_" + markers + "_" + bitmapBytes;
        }

        /** What {@link #named} was given for the file with this key. */
        public static String stemOf(String key) {
            return IN_NAME.matcher(key).replaceFirst("");
        }

        public long rows() {
            return superseded + markers;
        }
    }

    /** The entries of a delete manifest. */
    public static List<DeleteEntry> allIn(byte[] manifest) {
        return AvroFiles.read(manifest, entry -> {
            var file = (GenericRecord) entry.get("data_file");
            var bound = (GenericRecord) ((List<?>) file.get("lower_bounds")).getFirst();
            return new DeleteEntry(
                    file.get("file_path").toString(),
                    (long) file.get("file_size_in_bytes"),
                    StandardCharsets.UTF_8
                            .decode((ByteBuffer) bound.get("value"))
                            .toString(),
                    (long) entry.get("snapshot_id"),
                    (long) entry.get("sequence_number"));
        });
    }

    public Counts counts() {
        return Counts.in(location);
    }

    /**
     * The entry in a manifest that this snapshot adds. It takes its data file's spec and partition. Both bounds of its paths are that
     * file's whole path, by which readers know that it applies to no other.
     */
    public ManifestEntry listedBy(long snapshot, DataFile data) {
        long rows = counts().rows();
        Map<Integer, ByteBuffer> path = Map.of(PATH_ID, ByteBuffer.wrap(dataLocation.getBytes(StandardCharsets.UTF_8)));
        var statistics = new Metrics(
                rows,
                null,
                new TreeMap<>(Map.of(PATH_ID, rows, POSITION_ID, rows)),
                new TreeMap<>(Map.of(PATH_ID, 0L, POSITION_ID, 0L)),
                null,
                path,
                path);
        return new ManifestEntry(
                snapshot == snapshotId ? ManifestEntry.Status.ADDED : ManifestEntry.Status.EXISTING,
                snapshotId,
                sequence,
                sequence,
                new MergedFile(
                        data.specId(), location, data.partition(), sizeBytes, List.of(4L), statistics, sequence));
    }
}
