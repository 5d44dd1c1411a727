package io.tidewater.parquet;

import io.tidewater.parquet.RowGroupReader.Range;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;

/** Some columns of one row group as a Parquet file of their own: their pages as they are, behind a new footer. */
public final class Excerpt {
    private final long rows;
    private final int storedColumns;
    private final List<SchemaElement> elements = new ArrayList<>();
    private final List<ColumnMetaData> chunks = new ArrayList<>();

    /** Of the top-level columns with these ids, in a file whose schema is {@code all}. */
    Excerpt(List<SchemaElement> all, RowGroup group, Set<Integer> ids) {
        rows = group.num_rows;
        storedColumns = group.columns.size();
        elements.add(new SchemaElement("table").setNum_children(ids.size()));
        int leaf = 0;
        int leftInColumn = 0;
        boolean wanted = false;
        for (SchemaElement element : all.subList(1, all.size())) {
            if (leftInColumn == 0) {
                wanted = ids.contains(element.field_id);
                leftInColumn = 1;
            }
            leftInColumn += element.num_children - 1;
            if (wanted) {
                elements.add(element);
            }
            if (element.num_children == 0) {
                if (wanted) {
                    chunks.add(group.columns.get(leaf).meta_data);
                }
                leaf++;
            }
        }
    }

    /** Whether the file has none of the wanted columns. */
    public boolean isEmpty() {
        return chunks.isEmpty();
    }

    /** Whether it leaves out none of its row group's columns. */
    public boolean hasEveryColumn() {
        return chunks.size() == storedColumns;
    }

    /** Where its pages lie in the stored file, in order. Ranges that are up to {@code gap} bytes apart are joined. */
    public List<Range> ranges(int gap) {
        var ranges = new ArrayList<Range>();
        for (ColumnMetaData chunk : chunks) {
            Range next = RowGroupReader.rangeOf(chunk);
            int last = ranges.size() - 1;
            if (last >= 0 && next.offset() - ranges.get(last).end() <= gap) {
                long start = ranges.get(last).offset();
                ranges.set(last, new Range(start, Math.toIntExact(next.end() - start)));
            } else {
                ranges.add(next);
            }
        }
        return ranges;
    }

    public long pageBytes() {
        return chunks.stream().mapToLong(chunk -> chunk.total_compressed_size).sum();
    }

    /** The whole of it, given each column chunk's bytes. */
    public byte[] toFile(Function<Range, ByteBuffer> stored) {
        byte[] footer = footerAfter(ranges(0));
        var file = ByteBuffer.allocate(Math.toIntExact(Footer.MAGIC_BYTES + pageBytes() + footer.length));
        file.put(Footer.MAGIC);
        chunks.forEach(chunk -> file.put(stored.apply(RowGroupReader.rangeOf(chunk))));
        return file.put(footer).array();
    }

    /** What ends a file that begins with the magic number and these {@link #ranges}. */
    public byte[] footerAfter(List<Range> ranges) {
        var columns = new ArrayList<ColumnChunk>();
        long start = Footer.MAGIC_BYTES;
        long uncompressed = 0;
        int range = 0;
        for (ColumnMetaData chunk : chunks) {
            while (chunk.data_page_offset >= ranges.get(range).end()) {
                start += ranges.get(range++).length();
            }
            long shift = start - ranges.get(range).offset();
            ColumnMetaData moved = chunk.deepCopy();
            moved.data_page_offset += shift;
            if (moved.isSetDictionary_page_offset()) {
                moved.dictionary_page_offset += shift;
            }
            columns.add(new ColumnChunk(0).setMeta_data(moved));
            uncompressed += chunk.total_uncompressed_size;
        }
        var group = new RowGroup(columns, uncompressed, rows)
                .setFile_offset(Footer.MAGIC_BYTES)
                .setTotal_compressed_size(pageBytes());
        var out = new ByteArrayOutputStream();
        try {
            Footer.write(Footer.describe(elements, List.of(group)), out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return out.toByteArray();
    }

    /** A file with this footer, and room for so many bytes of ranges after its first {@link Footer#MAGIC_BYTES}. */
    public static byte[] frame(int rangeBytes, byte[] footer) {
        var file = ByteBuffer.allocate(Footer.MAGIC_BYTES + rangeBytes + footer.length);
        return file.put(Footer.MAGIC)
                .put(Footer.MAGIC_BYTES + rangeBytes, footer)
                .array();
    }
}
