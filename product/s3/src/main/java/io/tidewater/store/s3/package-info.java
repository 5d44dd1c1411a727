/** The object store on S3 and compatible services: signing, credentials and connections. */
package io.tidewater.store.s3;
