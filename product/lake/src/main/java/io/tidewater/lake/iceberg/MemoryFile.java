package io.tidewater.lake.iceberg;

import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** A file system of one fetched file, so that Iceberg's manifest reader never waits for the store. */
record MemoryFile(byte[] bytes) implements FileIO {
    @Override
    public InputFile newInputFile(String location) {
        return new InMemoryInputFile(location, bytes);
    }

    @Override
    public OutputFile newOutputFile(String location) {
        throw new UnsupportedOperationException("read-only");
    }

    @Override
    public void deleteFile(String location) {
        throw new UnsupportedOperationException("read-only");
    }
}
