package io.tidewater.server.files;

import io.tidewater.api.rows.RowBatch;
import io.tidewater.lake.scan.Piece;
import java.io.IOException;

/** Encodes a scan's response. One thread at a time uses it. */
public interface Output {
    void write(RowBatch batch) throws IOException;

    /** Takes the piece's rows in {@code [from, to)}. Only an output that has asked for such pieces gets any. */
    default void write(Piece.Stored piece, long from, long to) throws IOException {
        throw new IllegalStateException("this format carries no files");
    }
}
