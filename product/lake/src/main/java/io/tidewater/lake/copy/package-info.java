/** Copies a base table to another location, for backups and restores. */
package io.tidewater.lake.copy;
