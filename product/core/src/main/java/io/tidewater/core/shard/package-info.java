/**
 * A shard that this node serves. {@link io.tidewater.core.shard.Shard} wires the packages below this one together, and
 * gives each call to one of them.
 */
package io.tidewater.core.shard;
