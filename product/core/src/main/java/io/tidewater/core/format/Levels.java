package io.tidewater.core.format;

/**
 * A cluster's <i>level</i> is the newest format that its nodes may write. A release that adds a record or a field raises
 * {@link #NEWEST}, and marks the addition with {@link Since}.
 */
public final class Levels {
    /** The first format that has levels. Every envelope that this release writes has this version or a later one. */
    public static final int FIRST = 3;

    /** The last release's level. Nodes serve only at this level or above, so they first raise a cluster that is below it. */
    public static final int LOWEST = 4;

    /** The last level that this release reads and can write. */
    public static final int NEWEST = 5;

    private Levels() {}
}
