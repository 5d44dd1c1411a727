/** Starts and supervises a cluster of processes on one machine, for {@code tidewater dev}, the bench and tests. */
package io.tidewater.cluster;
