/** The cluster under test: starting it, measuring its processes and injecting faults. */
package io.tidewater.bench.rig;
