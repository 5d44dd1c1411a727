package io.tidewater.simulator.lake;

import io.tidewater.api.wire.Wire;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * One version of a {@link ToyLake} table.
 *
 * @param files the keys of its data files
 * @param added every merge that this version or an ancestor added, in order
 */
public record Metadata(String tableId, int schemaId, List<String> files, List<Added> added) {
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
