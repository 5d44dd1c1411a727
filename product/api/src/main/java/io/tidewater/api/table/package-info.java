/** Values that describe a table: its name, definition and rules, and the state of its streams and files. */
package io.tidewater.api.table;
