package io.tidewater.core.format;

/**
 * A cluster's <i>level</i> is the newest format that its nodes may write. A release that adds a record or a field raises
 * {@link #NEWEST}, and marks the addition with {@link Since}.
 */
public final class Levels {
    /** Every running cluster is at this level or above. Earlier formats are only read. */
    public static final int LOWEST = 3;

    /** The last level that this release reads and can write. */
    public static final int NEWEST = 5;

    private Levels() {}
}
