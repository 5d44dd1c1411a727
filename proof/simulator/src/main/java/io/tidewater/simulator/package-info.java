/** The simulator's command. It runs real nodes and clients on one thread, so that one seed gives one history. */
package io.tidewater.simulator;
