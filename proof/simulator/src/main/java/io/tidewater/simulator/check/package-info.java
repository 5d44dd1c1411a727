/** Checks each of Tidewater's promises after every simulated step. */
package io.tidewater.simulator.check;
