/** Admits appends to a shard's log, as far as memory and rate limits allow. */
package io.tidewater.core.shard.ingest;
