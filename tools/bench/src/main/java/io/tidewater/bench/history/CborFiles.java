package io.tidewater.bench.history;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Wire;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** The files through which the bench's processes hand records to each other. */
public final class CborFiles {
    private CborFiles() {}

    /** The file appears whole or not at all. */
    public static void write(Path file, Object value) {
        Path partial = file.resolveSibling(file.getFileName() + ".partial");
        try {
            Wire.CBOR.writeValue(partial.toFile(), value);
            Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file + ": " + e.getMessage(), e);
        }
    }

    public static <T> T read(Path file, Class<T> type) {
        try {
            return Wire.CBOR.readValue(file.toFile(), type);
        } catch (IOException e) {
            String problem = Files.exists(file) ? " was not written by this bench, or is cut short" : " does not exist";
            throw new TidewaterException(ErrorCode.BAD_REQUEST, file + problem, e);
        }
    }
}
