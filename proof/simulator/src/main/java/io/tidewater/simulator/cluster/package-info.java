/** Real nodes and clients, placed on simulated machines. */
package io.tidewater.simulator.cluster;
