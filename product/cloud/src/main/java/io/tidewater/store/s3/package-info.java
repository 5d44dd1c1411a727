/** Buckets on S3 and compatible services: requests, signatures and credentials. */
package io.tidewater.store.s3;
