/**
 * A shard's fenced log: writing it, replaying it, taking it over and trimming it. It knows the state that the records
 * build only as a {@link io.tidewater.core.log.LogState}.
 */
package io.tidewater.core.log;
