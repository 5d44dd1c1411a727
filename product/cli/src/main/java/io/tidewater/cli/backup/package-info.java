/** The commands that back up a cluster, and restore a cluster or one table. */
package io.tidewater.cli.backup;
