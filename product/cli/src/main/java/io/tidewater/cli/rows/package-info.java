/** The commands that load, scan and delete rows, and manage streams and transactions. */
package io.tidewater.cli.rows;
