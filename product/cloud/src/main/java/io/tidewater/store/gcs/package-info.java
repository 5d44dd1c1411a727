/** Buckets on Google Cloud Storage, by its XML API: requests, signatures and credentials. */
package io.tidewater.store.gcs;
