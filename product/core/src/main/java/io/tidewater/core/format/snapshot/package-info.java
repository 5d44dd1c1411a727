/** The stored form of a shard's state, from which a replay starts. */
package io.tidewater.core.format.snapshot;
