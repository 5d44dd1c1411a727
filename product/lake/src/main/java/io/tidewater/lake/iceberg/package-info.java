/** Reads and writes Iceberg's metadata files, manifest lists and manifests. */
package io.tidewater.lake.iceberg;
