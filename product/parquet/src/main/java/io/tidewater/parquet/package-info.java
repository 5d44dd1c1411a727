/** The Parquet reader, which clients and nodes share. */
package io.tidewater.parquet;
