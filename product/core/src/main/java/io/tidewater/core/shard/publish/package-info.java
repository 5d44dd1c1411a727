/**
 * Makes new Iceberg versions of the tables whose home is this shard, and answers the checkpoints that wait for them.
 */
package io.tidewater.core.shard.publish;
