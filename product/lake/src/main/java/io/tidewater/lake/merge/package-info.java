/** Turns unmerged rows into Parquet data files, one for each partition. */
package io.tidewater.lake.merge;
