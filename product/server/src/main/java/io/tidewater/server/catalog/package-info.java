/** The read-only Iceberg REST catalog, through which other engines find base tables. */
package io.tidewater.server.catalog;
