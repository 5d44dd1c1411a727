package io.tidewater.client.files;

import io.tidewater.api.scan.FileSource;

/** A file could not be fetched or decoded here. Its scan carries on from the same row, and gets its files as {@link #next} says. */
public final class FilesFailed extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final FileSource next;

    FilesFailed(FileSource next, Throwable cause) {
        super(cause);
        this.next = next;
    }

    public FileSource next() {
        return next;
    }
}
