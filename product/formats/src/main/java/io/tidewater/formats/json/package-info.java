/** Reads and writes JSON rows, and infers their column types. */
package io.tidewater.formats.json;
