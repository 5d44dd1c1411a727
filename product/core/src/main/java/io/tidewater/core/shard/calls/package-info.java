/**
 * Answers the calls that reach a shard. Most check a request, log a record, and turn that record's outcome into a
 * reply.
 */
package io.tidewater.core.shard.calls;
