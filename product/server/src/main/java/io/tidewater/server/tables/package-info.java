/** The plain HTTP routes for tables, rows, checkpoints and transactions, for programs that use no client library. */
package io.tidewater.server.tables;
