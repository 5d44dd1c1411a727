/** Chooses the reader or writer for a file or a request body, and converts rows to a table's schema. */
package io.tidewater.formats;
