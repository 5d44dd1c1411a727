/** Runs a workload against a real cluster, checks every row, and reports times and costs. */
package io.tidewater.bench;
