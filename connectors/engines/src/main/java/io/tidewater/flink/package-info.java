/** The Flink sink. It stages rows between Flink's checkpoints, and commits them when a checkpoint completes. */
package io.tidewater.flink;
