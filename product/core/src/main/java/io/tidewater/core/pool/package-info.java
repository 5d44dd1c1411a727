/** The node's side of the shards' leases. It shares memory among all the shards, and decides which writers wait. */
package io.tidewater.core.pool;
