/** Writes a stream exactly once: it numbers batches, keeps several in flight, and sends them again after a failure. */
package io.tidewater.client.stream;
