package io.tidewater.parquet;

import io.tidewater.api.Limits;
import io.tidewater.api.rows.LittleEndian;
import io.tidewater.parquet.Pages.Page;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.SchemaElement;

/** Reads one column chunk some rows at a time, as levels and the values that are present. */
final class ChunkReader {
    private static final int MAX_SLOTS = Limits.MAX_FILE_BATCH_BYTES / Integer.BYTES;

    /** Every leaf of a wide list is read side by side, and a page of a few bytes can have a level for each of many rows. */
    private static final int LIST_LEVELS_AT_ONCE = 1024;

    private final SchemaElement element;
    private final int maxDefinition;
    private final int maxRepetition;
    private final boolean isOwn;
    private final Pages pages;
    private final DenseValues dictionary = new DenseValues();
    private long slotsInLaterPages;

    private BitUnpacker packedRepetitions = new BitUnpacker(new byte[0], 0, 0, 0);
    private BitUnpacker packedDefinitions = packedRepetitions;
    private int slotsStillPacked;

    /** The part of the page's levels that has been unpacked. */
    private int[] pageRepetitions = {};

    private int[] pageDefinitions = {};
    private int pageSlot;
    private ValueDecoder decoder = (count, out) -> {};

    /** What to expect of each slot of the current page, once it is decoded. */
    private long pageSlotBytes;

    private int longestEntry;

    private int[] repetitions = {};
    private int[] definitions = {};
    private int slots;
    private final DenseValues values = new DenseValues();

    ChunkReader(StoredField.Primitive field, ColumnMetaData chunk, InputStream bytes, boolean isOwn) {
        this.isOwn = isOwn;
        this.element = field.element();
        this.maxDefinition = field.levels().definition();
        this.maxRepetition = field.levels().repetition();
        this.pages = new Pages(bytes, chunk.codec);
        this.slotsInLaterPages = chunk.num_values;
    }

    int slots() {
        return slots;
    }

    int[] repetitions() {
        return repetitions;
    }

    int[] definitions() {
        return definitions;
    }

    DenseValues values() {
        return values;
    }

    boolean isExhausted() {
        return pageSlot == pageDefinitions.length && slotsStillPacked == 0 && slotsInLaterPages == 0;
    }

    /** How many bytes one index may stand for. Call it first. */
    int longestDictionaryEntry() throws IOException {
        if (ValueDecoder.holdsBytes(element.type) && !isExhausted()) {
            nextPage();
        }
        return longestEntry;
    }

    /** About what the levels and values take. */
    long heldBytes() {
        return (long) Long.BYTES * slots
                + (ValueDecoder.holdsBytes(element.type) ? values.offsets()[values.size()] : 0);
    }

    /** How many of the next rows decode to about so many bytes: at least one, and only those whose first level is unpacked. */
    int rowsWithin(long bytes) throws IOException {
        while (pageSlot == pageDefinitions.length && !isExhausted()) {
            moreLevels();
        }
        int count = (int) Math.min(pageDefinitions.length - pageSlot, bytes / (Long.BYTES + pageSlotBytes));
        int rows = maxRepetition == 0 ? count : 0;
        for (int slot = pageSlot; maxRepetition > 0 && slot < pageSlot + count; slot++) {
            rows += pageRepetitions[slot] == 0 ? 1 : 0;
        }
        return Math.max(1, rows);
    }

    /** Replaces the levels and values with those of the next rows. */
    void advance(int rows) throws IOException {
        clear();
        add(rows);
    }

    void clear() {
        slots = 0;
        values.clear();
    }

    /** Adds the levels and values of the next rows. A row with a list may span pages. */
    void add(int rows) throws IOException {
        int rowsStarted = 0;
        while (!isExhausted()) {
            if (pageSlot == pageDefinitions.length) {
                moreLevels();
                continue;
            }
            int end = pageSlot;
            if (maxRepetition == 0) {
                end = Math.min(pageDefinitions.length, pageSlot + rows - rowsStarted);
                rowsStarted += end - pageSlot;
            } else {
                for (; end < pageDefinitions.length && (pageRepetitions[end] > 0 || rowsStarted < rows); end++) {
                    rowsStarted += pageRepetitions[end] == 0 ? 1 : 0;
                }
            }
            if (slots == 0 && maxRepetition > 0 && pageRepetitions[pageSlot] != 0) {
                throw new IOException("column " + element.name + " starts in the middle of a row");
            }
            take(end - pageSlot);
            if (pageSlot < pageDefinitions.length) {
                break;
            }
        }
        if (rowsStarted != rows) {
            throw new IOException("column " + element.name + " has fewer rows than its row group");
        }
    }

    private void take(int count) throws IOException {
        if (slots + count > definitions.length) {
            int capacity = checkSlots(slots + count) + slots;
            definitions = Arrays.copyOf(definitions, capacity);
            repetitions = Arrays.copyOf(repetitions, capacity);
        }
        System.arraycopy(pageDefinitions, pageSlot, definitions, slots, count);
        if (maxRepetition > 0) {
            System.arraycopy(pageRepetitions, pageSlot, repetitions, slots, count);
        }
        int present = 0;
        for (int i = slots; i < slots + count; i++) {
            present += definitions[i] == maxDefinition ? 1 : 0;
        }
        decoder.read(present, values);
        slots += count;
        pageSlot += count;
    }

    private void moreLevels() throws IOException {
        if (slotsStillPacked == 0) {
            nextPage();
        }
        int count = maxRepetition == 0 ? slotsStillPacked : Math.min(slotsStillPacked, LIST_LEVELS_AT_ONCE);
        slotsStillPacked -= count;
        pageSlot = 0;
        if (pageDefinitions.length != count) {
            pageDefinitions = new int[count];
            pageRepetitions = new int[maxRepetition == 0 ? 0 : count];
        }
        if (maxRepetition > 0) {
            packedRepetitions.read(pageRepetitions, count);
        }
        if (maxDefinition > 0) {
            packedDefinitions.read(pageDefinitions, count);
        }
    }

    private void nextPage() throws IOException {
        Page page = pages.next();
        byte[] body = page.body();
        switch (page.header().type) {
            case DICTIONARY_PAGE -> readDictionary(body, page.header().dictionary_page_header.num_values);
            case DATA_PAGE -> {
                DataPageHeader header = page.header().data_page_header;
                int definitionsAt = endOfLevels(body, 0, maxRepetition, header.repetition_level_encoding);
                int valuesAt = endOfLevels(body, definitionsAt, maxDefinition, header.definition_level_encoding);
                startPage(body, header.num_values, header.encoding, Integer.BYTES, definitionsAt, valuesAt);
            }
            case DATA_PAGE_V2 -> {
                DataPageHeaderV2 header = page.header().data_page_header_v2;
                int definitionsAt = header.repetition_levels_byte_length;
                int valuesAt = definitionsAt + header.definition_levels_byte_length;
                startPage(body, header.num_values, header.encoding, 0, definitionsAt, valuesAt);
            }
            case INDEX_PAGE -> {}
        }
    }

    private void readDictionary(byte[] body, int count) throws IOException {
        new ValueDecoder.Plain(element, body, 0).read(checkSlots(count), dictionary);
        for (int i = 0; ValueDecoder.holdsBytes(element.type) && i < dictionary.size(); i++) {
            longestEntry = Math.max(
                    longestEntry, dictionary.offsets()[i + 1] - dictionary.offsets()[i]);
        }
    }

    private static int endOfLevels(byte[] body, int at, int maxLevel, Encoding encoding) throws IOException {
        if (maxLevel > 0 && encoding != Encoding.RLE) {
            throw new IOException("its levels use the obsolete encoding " + encoding);
        }
        return maxLevel == 0 ? at : at + Integer.BYTES + LittleEndian.getInt(body, at);
    }

    private void startPage(byte[] body, int count, Encoding encoding, int lengthBytes, int definitionsAt, int valuesAt)
            throws IOException {
        slotsInLaterPages -= checkSlots(count);
        slotsStillPacked = count;
        if (maxRepetition > 0) {
            packedRepetitions = new BitUnpacker(body, lengthBytes, definitionsAt, BitUnpacker.bitsFor(maxRepetition));
        }
        if (maxDefinition > 0) {
            packedDefinitions =
                    new BitUnpacker(body, definitionsAt + lengthBytes, valuesAt, BitUnpacker.bitsFor(maxDefinition));
        }
        if (isOwn && encoding == Encoding.RLE_DICTIONARY) {
            PageHeaders.checkIndexes(body, valuesAt);
        }
        pageSlotBytes = switch (encoding) {
            case PLAIN_DICTIONARY, RLE_DICTIONARY -> longestEntry;
            // Each value may repeat all that the page has spelled out before it.
            case DELTA_BYTE_ARRAY -> body.length;
            default -> body.length / Math.max(1, count);
        };
        decoder = switch (encoding) {
            case PLAIN -> new ValueDecoder.Plain(element, body, valuesAt);
            case PLAIN_DICTIONARY, RLE_DICTIONARY -> ValueDecoder.indexed(element, dictionary, body, valuesAt);
            default -> ForeignEncodings.decoder(element, encoding.name(), body, valuesAt, count);
        };
    }

    private int checkSlots(int count) throws IOException {
        if (count < 0 || count > MAX_SLOTS) {
            throw new IOException("column " + element.name + " has over " + MAX_SLOTS + " values in one page or batch");
        }
        return count;
    }
}
