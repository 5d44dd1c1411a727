/** Keeps the blob service's objects on disk, and syncs each before it is acknowledged. */
package io.tidewater.blob.disk;
