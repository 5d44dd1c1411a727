/** Builds, reads and caches packs, the objects that hold unmerged rows so that the log can be trimmed. */
package io.tidewater.core.pack;
