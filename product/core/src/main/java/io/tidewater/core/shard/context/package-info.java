/** What the parts of one served shard share: its log, timers, uploads and calls to other shards. */
package io.tidewater.core.shard.context;
