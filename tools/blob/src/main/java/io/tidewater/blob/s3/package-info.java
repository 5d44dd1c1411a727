/** The part of S3's protocol that the blob service speaks. */
package io.tidewater.blob.s3;
