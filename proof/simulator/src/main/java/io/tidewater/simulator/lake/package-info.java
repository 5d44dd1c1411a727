/** A small stand-in for Parquet and Iceberg, which keeps simulated runs quick. */
package io.tidewater.simulator.lake;
