package io.tidewater.formats.file;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;

/** Lets a stream be read out of order. */
public final class Spool {
    private Spool() {}

    /** A temporary file that only its owner can read, and that is gone once it is closed. */
    public static FileChannel empty() throws IOException {
        return FileChannel.open(
                Files.createTempFile("tidewater-", ""),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    /** Such a file, with a copy of the stream. */
    public static FileChannel of(InputStream in) throws IOException {
        FileChannel copy = empty();

        try {
            in.transferTo(Channels.newOutputStream(copy));
            return copy;
        } catch (IOException | RuntimeException e) {
            copy.close();
            throw e;
        }
    }
}
