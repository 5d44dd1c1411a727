/** Reads and writes Arrow's IPC streams and files. */
package io.tidewater.formats.arrow;
