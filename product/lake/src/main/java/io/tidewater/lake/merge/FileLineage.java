package io.tidewater.lake.merge;

import io.tidewater.core.layout.MergeTag;
import io.tidewater.core.scan.Lineage;
import io.tidewater.lake.parquet.ParquetReader;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.DataFile;

/**
 * Where a data file's {@link Lineage} is kept. A merged file needs none: its rows all came with the version that first
 * listed it, which Iceberg records as its data sequence number. A rewritten file has its runs in its footer, and the
 * newest of them in its name, so that a scan for newer rows need not open it.
 */
public final class FileLineage {
    private static final String PROPERTY = "tidewater.lineage";
    private static final Pattern NEWEST_IN_NAME = Pattern.compile("\\ds(\\d+)-\\p{XDigit}{8}\\.parquet$");

    private FileLineage() {}

    /**
     * The file must be as a manifest lists it. One that format 1 compacted has no runs, and counts as added by the
     * version that its round read. That is true enough, since every position is later.
     */
    public static Lineage of(DataFile file, ParquetReader footer) {
        String runs = footer.properties().get(PROPERTY);
        return runs == null
                ? Lineage.of(listedSequence(file), MergeTag.in(file.location()), file.recordCount())
                : Lineage.parse(runs);
    }

    /** {@link Lineage#newest}, without the footer. */
    public static long newestIn(DataFile file) {
        Matcher name = NEWEST_IN_NAME.matcher(file.location());
        return name.find() ? Long.parseLong(name.group(1)) : listedSequence(file);
    }

    static Map<String, String> footerProperties(Lineage lineage) {
        return Map.of(PROPERTY, lineage.toString());
    }

    static String stemSuffix(Lineage lineage) {
        return "s" + lineage.newest();
    }

    private static long listedSequence(DataFile file) {
        return Objects.requireNonNull(file.dataSequenceNumber(), file::location);
    }
}
