/** Drives a checkpoint from the client: it seals once, and then waits with that ticket until a receipt covers it. */
package io.tidewater.client.checkpoint;
