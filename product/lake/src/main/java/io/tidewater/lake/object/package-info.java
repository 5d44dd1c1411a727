/** The lake's access to the object store, with its checksums and its cache of recent files. */
package io.tidewater.lake.object;
