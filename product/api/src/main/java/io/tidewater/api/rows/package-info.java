/** Batches of rows in memory, their encoding on the wire, and the rules by which a value fits a column. */
package io.tidewater.api.rows;
