/**
 * Decides which of a key's rows stands, when a version of a table with a primary key is made. {@link
 * io.tidewater.lake.keys.PrimaryKeys} is the place to start, and docs/architecture.md has the rules K1 to K7.
 */
package io.tidewater.lake.keys;
