/**
 * The interfaces through which core reaches Parquet, Iceberg and the disk. The server and the simulator each implement
 * them.
 */
package io.tidewater.core.port;
