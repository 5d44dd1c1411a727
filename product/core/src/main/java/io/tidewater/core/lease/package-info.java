/** What a shard may ask of its node: memory, workers and caches. The shard sees nothing else of the node. */
package io.tidewater.core.lease;
