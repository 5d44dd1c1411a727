/** A stand-in for S3 that runs on one machine, with injected delays and faults. */
package io.tidewater.blob;
