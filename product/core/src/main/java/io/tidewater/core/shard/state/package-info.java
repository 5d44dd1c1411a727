/**
 * A shard's state. It changes only by applying log records, in the same way for an
 * owner and for a replay.
 */
package io.tidewater.core.shard.state;
