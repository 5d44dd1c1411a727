/** Merges sealed generations into data files, and commits each merge to the log at most once. */
package io.tidewater.core.shard.merge;
