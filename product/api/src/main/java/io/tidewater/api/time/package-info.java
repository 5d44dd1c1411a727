/**
 * The scheduler through which code reads the clock and sets timers, so that the simulator can replace both. Also
 * helpers for futures.
 */
package io.tidewater.api.time;
