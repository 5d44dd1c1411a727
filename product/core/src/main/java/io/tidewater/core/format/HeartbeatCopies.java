package io.tidewater.core.format;

import java.util.List;

/**
 * The part of a heartbeat that says where its earlier copies were stored.
 *
 * @param beats for each bucket that the cluster began with, the last beat that it is known to have taken, or 0
 * @param paceMillis the longest that the node waits between heartbeats
 */
public record HeartbeatCopies(List<Long> beats, long paceMillis) {}
