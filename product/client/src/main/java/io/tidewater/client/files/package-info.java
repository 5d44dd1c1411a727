/** Reads a scan's data files straight from the object store, by the signed URLs that a node gives out. */
package io.tidewater.client.files;
