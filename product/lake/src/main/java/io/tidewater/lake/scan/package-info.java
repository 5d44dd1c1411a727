/** Reads a version of a base table, and skips the files and row groups that a filter rules out. */
package io.tidewater.lake.scan;
