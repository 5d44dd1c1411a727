/** Turns a workload and a seed into a schedule of appends, checkpoints and faults. */
package io.tidewater.bench.plan;
