/**
 * Which processes belong to this cluster, by their heartbeats in its store.
 *
 * <p>An address may pass to a node of another cluster, or to one that runs on a copy of the store. So a node first
 * finds the run in a peer's {@code hello} in that address's heartbeat, in its own store. It then sends
 * {@code introduce}, and the peer does the same. A copy holds the original's runs, but the original never holds the
 * copy's. A process that fails either step counts as dead. Of two nodes that advertise one address, the one that peers
 * do not reach stops, or else the one that no client calls, or else the younger.
 */
package io.tidewater.core.control.identity;
