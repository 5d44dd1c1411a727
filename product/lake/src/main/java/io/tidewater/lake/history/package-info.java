/**
 * Keeps a table's older snapshots outside its metadata file, so that a commit stays small, and purges those that have
 * expired.
 */
package io.tidewater.lake.history;
