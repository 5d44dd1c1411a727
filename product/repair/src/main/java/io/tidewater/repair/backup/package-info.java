/**
 * Backups of a running cluster, made from its store alone.
 *
 * <p>A backup reads each shard's log as a standby does, up to four shards at a time, and copies the objects that its
 * tables name. Rows that are only in the log become packs. It holds back no deletion: if an object goes before it is
 * copied, that table is read again.
 *
 * <p>A table's tablets lie in several logs. Its home is read first and the others after it, so the base table holds no
 * row beyond their offsets. Those logs are followed from before the home is read, and merges that are retired
 * meanwhile are remembered, so a busy table cannot starve the backup.
 *
 * <p>A {@link io.tidewater.repair.backup.Follower} reads in the same way, again and again, but only the shards whose logs have moved.
 * It stores how the tables differ from what the backup holds.
 */
package io.tidewater.repair.backup;
