package io.tidewater.server.catalog;

import io.tidewater.store.s3.ReaderKeys;
import java.util.List;

/** Gets temporary keys that read some folders and nothing else. It blocks. */
public interface KeySource {
    /** Asks the store that holds the bucket with this number. */
    ReaderKeys.Keys toRead(int bucket, String purpose, List<String> folders);
}
