package io.tidewater.bench.history;

import io.tidewater.api.checkpoint.Receipt;
import io.tidewater.api.wire.Wire;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/** The receipts that a load process has got so far, one JSON line each. It appends while the bench reads. */
public final class ReceiptFile {
    private final Path path;
    private long bytesRead;

    public ReceiptFile(Path path) {
        this.path = path;
    }

    public synchronized void append(Receipt receipt) {
        try {
            String line = Wire.JSON.writeValueAsString(receipt) + "\n";
            Files.writeString(path, line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + path + ": " + e.getMessage(), e);
        }
    }

    /** The whole lines that have appeared since the last call. */
    public synchronized List<Receipt> readNew() {
        var receipts = new ArrayList<Receipt>();
        if (!Files.exists(path)) {
            return receipts;
        }
        try (InputStream in = Files.newInputStream(path)) {
            in.skipNBytes(bytesRead);
            byte[] bytes = in.readAllBytes();
            int start = 0;
            for (int end = 0; end < bytes.length; end++) {
                if (bytes[end] == '\n') {
                    receipts.add(Wire.JSON.readValue(bytes, start, end - start, Receipt.class));
                    start = end + 1;
                }
            }
            bytesRead += start;
            return receipts;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + path + ": " + e.getMessage(), e);
        }
    }
}
