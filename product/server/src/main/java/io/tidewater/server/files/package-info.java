/** Writes a scan's response, which holds rows or signed URLs of data files. */
package io.tidewater.server.files;
