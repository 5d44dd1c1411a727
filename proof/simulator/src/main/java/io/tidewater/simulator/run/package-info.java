/** Draws a cluster, a workload and faults from a seed, and runs them. */
package io.tidewater.simulator.run;
