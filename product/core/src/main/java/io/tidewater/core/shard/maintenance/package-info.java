/**
 * Background work on base tables: compacting files, removing deleted and expired rows, and checking that stored objects
 * still exist.
 */
package io.tidewater.core.shard.maintenance;
