/** The three things that a node routes to a shard: a request for credit, an append, and any other call. */
package io.tidewater.core.arrival;
