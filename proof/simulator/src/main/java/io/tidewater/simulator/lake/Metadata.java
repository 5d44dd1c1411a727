package io.tidewater.simulator.lake;

import io.tidewater.api.wire.Wire;
import io.tidewater.core.scan.Lineage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * One version of a {@link ToyLake} table.
 *
 * @param files the keys of its data files
 * @param lineages that of each file, as text
 * @param added every merge that this version or an ancestor added, in order
 */
public record Metadata(
        String tableId, int schemaId, long sequence, List<String> files, List<String> lineages, List<Added> added) {
    public record Added(int tablet, long from, long to) {}

    public static Metadata decode(byte[] bytes) {
        try {
            return Wire.CBOR.readValue(bytes, Metadata.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Lineage lineageOf(String file) {
        return Lineage.parse(lineages.get(files.indexOf(file)));
    }

    /** Of all its files' rows, in order. */
    public Lineage lineage() {
        return Lineage.concat(lineages.stream().map(Lineage::parse).toList());
    }

    /** Whether a file has rows on both sides of this sequence number. */
    public boolean cutsAFile(long since) {
        return lineages.stream()
                .map(Lineage::parse)
                .anyMatch(file -> file.newest() > since && file.rowsAfter(since).length < file.rows());
    }

    byte[] encode() {
        try {
            return Wire.CBOR.writeValueAsBytes(this);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
