/** Walks a base table's metadata and files for {@code tidewater verify}. */
package io.tidewater.lake.audit;
