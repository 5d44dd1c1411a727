/** Serves scans, which join a table's base files with its unmerged rows. */
package io.tidewater.server.scan;
