/** Moves a shard's logged rows into packs, which frees memory and lets the log be trimmed. */
package io.tidewater.core.shard.pack;
