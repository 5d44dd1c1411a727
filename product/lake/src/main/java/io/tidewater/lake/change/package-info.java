/** Turns a requested change to a base table into the Iceberg manifests of a commit. */
package io.tidewater.lake.change;
