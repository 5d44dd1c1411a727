/** The records of a shard's log, and the outcomes of applying them. */
package io.tidewater.core.format.record;
