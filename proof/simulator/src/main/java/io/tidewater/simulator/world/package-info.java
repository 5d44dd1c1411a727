/** The simulated clock, network, disks, processors and object store. */
package io.tidewater.simulator.world;
