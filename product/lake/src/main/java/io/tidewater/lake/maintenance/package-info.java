/** Rewrites a base table's files: to compact them, to sort them, or to separate the rows that a delete removes. */
package io.tidewater.lake.maintenance;
