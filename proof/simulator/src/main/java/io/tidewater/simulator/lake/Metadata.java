package io.tidewater.simulator.lake;

import io.tidewater.api.table.Position;
import io.tidewater.api.wire.Wire;
import io.tidewater.lake.stamp.Stamps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One version of a {@link ToyLake} table.
 *
 * @param files the keys of its data files
 * @param added every merge that this version or an ancestor added, in order
 * @param stamps one for each of the files
 * @param removed the rows that this version or an ancestor has dropped, so that the checks can account for every row
 * @param history the keys of dropped files that wait for their purge
 * @param keys empty unless the table has a primary key
 */
public record Metadata(
        String tableId,
        int schemaId,
        List<String> files,
        List<Added> added,
        long sequence,
        List<Stamped> stamps,
        List<Removed> removed,
        List<String> history,
        Position position,
        ToyKeys keys) {
    /** The rows of one dropped file. */
    public record Removed(long[] ids, Stamped stamps) {}

    public LongStream removedIds() {
        return removed.stream().flatMapToLong(file -> Arrays.stream(file.ids));
    }

    /** These rows, which were read with this version, and then those that it has lost on purpose. */
    public long[] withRemoved(long[] ids) {
        return removed.isEmpty()
                ? ids
                : LongStream.concat(Arrays.stream(ids), removedIds()).toArray();
    }

    /** One file's stamps, as the real lake stores them. */
    public record Stamped(long rows, long newest, byte[] stored) {
        static Stamped of(Stamps stamps) {
            return new Stamped(stamps.rows(), stamps.newest(), stamps.encode());
        }

        Stamps decode() {
            return stored.length == 0 ? Stamps.of(newest, rows) : Stamps.decode("a toy file", rows, stored);
        }
    }

    /** Of the rows of all its files, and then of the removed ones. */
    public Stamps allStamps() {
        return Stamps.concat(Stream.concat(stamps.stream(), removed.stream().map(Removed::stamps))
                .map(Stamped::decode)
                .toList());
    }

    public record Added(int tablet, long from, long to) {}

    public static Metadata decode(byte[] bytes) {
        try {
            return Wire.CBOR.readValue(bytes, Metadata.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    byte[] encode() {
        try {
            return Wire.CBOR.writeValueAsBytes(this);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
