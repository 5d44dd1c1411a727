package io.tidewater.blob;

import java.util.Map;

/**
 * What the blob service holds, and the requests since its start by access key id.
 *
 * @param bytes the objects' sizes
 * @param diskBytes the data files' sizes, which include deleted objects until they are cleaned away
 * @param lateAnswers those that came over 100 ms after the profile had them due
 */
public record BlobStats(
        String profile, long objects, long bytes, long diskBytes, long lateAnswers, Map<String, Requests> requests) {
    /** Requests by verb, whatever their outcome. Of them, {@code throttled} were answered with a 503. */
    public record Requests(long put, long get, long head, long list, long delete, long throttled) {}
}
