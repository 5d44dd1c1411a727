/**
 * A node's side of a client's connection: it grants credit, keeps each stream's appends in order, and relays calls to
 * the owners of shards.
 */
package io.tidewater.core.connection;
