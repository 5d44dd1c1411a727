/** Reads a consistent state of a cluster, even a running one, and copies it to a backup. */
package io.tidewater.repair.copy;
