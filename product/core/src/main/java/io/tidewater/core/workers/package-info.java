/** Runs a node's passes, packing and decoding off the event loop, earliest deadline first. */
package io.tidewater.core.workers;
