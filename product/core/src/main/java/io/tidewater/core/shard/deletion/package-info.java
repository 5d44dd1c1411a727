/** Deletes the objects that the log has proved to be garbage, once their waiting period is over. */
package io.tidewater.core.shard.deletion;
