package io.tidewater.simulator.lake;

import io.tidewater.api.wire.Wire;
import io.tidewater.lake.stamp.Stamps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * One version of a {@link ToyLake} table.
 *
 * @param files the keys of its data files
 * @param added every merge that this version or an ancestor added, in order
 * @param stamps one for each of the files
 */
public record Metadata(
        String tableId, int schemaId, List<String> files, List<Added> added, long sequence, List<Stamped> stamps) {
    /** One file's stamps, as the real lake stores them. */
    public record Stamped(long rows, long newest, byte[] stored) {
        static Stamped of(Stamps stamps) {
            return new Stamped(stamps.rows(), stamps.newest(), stamps.encode());
        }

        Stamps decode() {
            return stored.length == 0 ? Stamps.of(newest, rows) : Stamps.decode("a toy file", rows, stored);
        }
    }

    /** Of the rows of all its files. */
    public Stamps allStamps() {
        return Stamps.concat(stamps.stream().map(Stamped::decode).toList());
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
