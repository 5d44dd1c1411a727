/** Reads and writes CSV, and infers a file's dialect and column types. */
package io.tidewater.formats.csv;
