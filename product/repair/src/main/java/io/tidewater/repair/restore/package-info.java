/** Builds a new cluster, or one table, from a backup or from what is left of a cluster. */
package io.tidewater.repair.restore;
