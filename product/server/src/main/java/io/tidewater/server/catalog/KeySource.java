package io.tidewater.server.catalog;

import io.tidewater.store.s3.ReaderKeys;
import java.util.List;

/** Gets temporary keys that read some folders and nothing else. It blocks. */
public interface KeySource {
    /** @param bucket the number of the bucket whose store gives the keys */
    ReaderKeys.Keys toRead(int bucket, String purpose, List<String> folders);
}
