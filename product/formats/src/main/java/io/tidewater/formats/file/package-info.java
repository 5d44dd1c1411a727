/** Reads several files as one input, and spools a pipe to disk when it must be read twice. */
package io.tidewater.formats.file;
