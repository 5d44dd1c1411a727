/**
 * The interfaces that every format's reader and writer implement, and the conversion of what they read to a table's
 * types.
 */
package io.tidewater.formats.batch;
