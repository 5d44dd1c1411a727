/** Reads and writes the position delete files by which a table with a primary key hides rows from its readers. */
package io.tidewater.lake.deletes;
